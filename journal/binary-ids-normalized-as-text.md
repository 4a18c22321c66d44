# A binary patient ID that is valid UTF-8 is normalized as text

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** In Parquet, 20,000 big-endian counters of eight bytes became 12,936 patients. 1,502 rows were dropped and
reported, and the merges were not reported. Of 500,000 random UUIDs, written as text in one part and as 16 untyped bytes
in another, 31 counted as two patients without an issue, so epsilon does not cover them. `site check` and `site train`
succeeded. 0.5.0 merges the same counters, and splits every UUID.

**Cause.** `normalizeKey` takes a cell for binary only if it is not valid UTF-8. It trims control characters from any
other, folds its case, and does not format it as a UUID.

**Fix.** None yet.

**Test.** `TestBinaryPatientIDsKeepTheirIdentity` is expected to fail.
