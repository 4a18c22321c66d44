# A label's `source` that an `.npz` file lacks falls back to `labels`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The label had `source: final_diagnosis`, a field of a joined file. Training used the array `labels`
instead: 10,000 cases instead of 2,000. `site check` reported only `unused_join`, and it and `site train` succeeded. The
same arrays were read correctly from Parquet. 0.5.0 does the same.

**Cause.** `findArray` takes the default array even if the mapping names another source, and `openNumPy` renames it to
that source.

**Fix.** None yet.

**Test.** `TestJoinedFileSuppliesTheLabelOfANumPyFile` is expected to fail.
