# Stored grades shift by a class despite `values`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An `.npz` file stored the grades 1 to 4, the classes were `["1", "2", "3"]`, and the mapping had `values:
{1: 1, 2: 2, 3: 3, 4: 3}`. 19,400 of 20,000 scans got the next higher class. Only the 400 of grade 3 were reported, and
`site check` and `site train` exited with 0. Parquet is read correctly. This is a regression from [reading keys as class
names](npz-identity-values-shift-labels.md), which names a similar cost, but here the key 4 can only be a stored number.
0.5.0 shifts them too.

**Cause.** `hasStoredNumberKeys` ignores a key that is neither an index nor a class.

**Fix.** That mapping is refused for an array of numbers, and the error shows how to write each meaning. Where [0.5.0's
reading as indexes](npz-identity-values-shift-labels.md) remains, as for `{1: 1, 2: 2}` or `{4: 3}` alone, `site check`
fails with `ambiguous_class_index`. Only the mapping, the schema and the dtype decide.

Booleans for the classes `[yes, no]` were inverted without an issue, and now fail `site check` likewise.

**Rejected.** Taking the key 4 for proof of stored grades, as the tester's test did. It may serve a manifest that shares
the mapping with an array of indexes, whose labels would then shift.

**Cost.** Such mappings need keys with a decimal point, even if 0.5.0 read them correctly. `ambiguous_class_index` does
not stop `site train`.

**Limit.** Without a number in `values` or `missing`, an array of numbers holds indexes, as the reference says.

**Open.** A refusal in `site train` for `ambiguous_class_index` would depend on no label, but it would also refuse
[correct arrays of indexes](npz-identity-values-shift-labels.md) that 0.5.0 trains on. No rule separates the two: the
grades 1 and 2, and the indexes of the grades 2 and 3, are the same bytes under the same mapping. A stored 3 is no index,
and already counts in the noisy input check if it is reported as an unknown category.

**Tests.** `TestStoredGradesAreRefusedUntilTheKeysAreUnambiguous`, `TestBooleanThatIndexesTheOppositeClassIsReported`
and `TestClassIndexesUnderAMapping`. `TestAmbiguousClassIndexesAreNotTrainedOn` is expected to fail.
