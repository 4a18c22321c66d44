# Stored grades shift by a class despite `values`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An `.npz` file stored the grades 1 to 4, the classes were `["1", "2", "3"]`, and the mapping had `values:
{1: 1, 2: 2, 3: 3, 4: 3}`. 19,400 of 20,000 scans got the next higher class. Only the 400 of grade 3 were reported, and
`site check` and `site train` exited with 0. Parquet is read correctly. This is a regression from [reading keys as class
names](npz-identity-values-shift-labels.md), which names a similar cost, but here the key 4 can only be a stored number.
0.5.0 shifts them too.

**Cause.** `hasStoredNumberKeys` ignores a key that is neither an index nor a class.

**Fix.** None yet.

**Test.** `TestStoredGradesFollowValuesWithAKeyBeyondTheIndexes` is expected to fail.
