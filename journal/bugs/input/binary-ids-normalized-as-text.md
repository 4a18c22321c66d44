# A binary patient ID that is valid UTF-8 is normalized as text

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** In Parquet, 20,000 big-endian counters of eight bytes became 12,936 patients. 1,502 rows were dropped and
reported, and the merges were not reported. Of 500,000 random UUIDs, written as text in one part and as 16 untyped bytes
in another, 31 counted as two patients without an issue, so epsilon does not cover them. `site check` and `site train`
succeeded. 0.5.0 merges the same counters, and splits every UUID.

**Cause.** `normalizeKey` takes a cell for binary only if it is not valid UTF-8. It trims control characters from any
other, folds its case, and does not format it as a UUID.

**Partial fix.** 16 bytes with a UUID's version and variant and an inner control character are that UUID, which joins 25
of the 31. The other 6, and the merged counters, fail `site check` as `ambiguous_binary_id`. So do merged `group_by` keys
and the keys of a joined file. That check compares different patients, so it changes no row and no score.

**Open.** `site train` still fits such an export. A merge is found only after keys of its length have included one that
is not UTF-8 and one with a control byte. A join key other than the patient ID is not compared across the two files
unless it is in `group_by`.

**Rejected.** Deciding by the column's type: old writers store text as unannotated binary, so `AB1` and `ab1` would become
two patients. Deciding by NUL or control bytes: the integer 65 has the bytes of a padded `A`, so padded text would split.
Deciding by the other cells: one patient's ID would change every identity.

**Cost.** The ID's hash selects the generator's or the reference's part, so about 1 in 20,000 random binary UUIDs may move,
which the [accounting](patient-identity.md) allows. No other ID changes. Binary keys that are valid UTF-8 are kept twice.

**Tests.** `binary_keys_test.go` and `TestAmbiguousInputFailsSiteCheck`. `TestBinaryPatientIDsKeepTheirIdentity` is still
expected to fail.
