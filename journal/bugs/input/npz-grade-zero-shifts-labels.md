# A mapping for the grade 0 shifts stored grades

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An `.npz` file stored the grades 1 to 3, and 0 for ungraded scans. The classes were `["1", "2", "3"]`, and
the label had `missing: [0]` or `values: {0: 1, 4: 3}`. 19,400 of 20,000 scans got the next higher class, without
`ambiguous_class_index`. Only the dropped rows were reported, and `site check` and `site train` exited with 0. Parquet
is read correctly. [The fix for the grade 4](npz-stored-grades-shift.md) is incomplete, but did not cause this. 0.5.0
shifts them too.

**Cause.** `hasStoredNumberKeys` takes the key 0 for proof of indexes, even if that makes the whole first class missing,
or another key is no index.

**Fix.** `site check` fails with `ambiguous_class_index` if a number without a key is read as an index but names another
class, even if the mapping has the key 0. No label changes.

**Cost.** A partial mapping of real indexes, such as `{0: 1}` for the classes 1 to 3, must list the other numbers to
pass `site check`.

**Limit.** The issue [does not stop `site train`](npz-stored-grades-shift.md).

**Test.** `TestStoredGradesWithAMissingZeroAreKeptOrReported`.
