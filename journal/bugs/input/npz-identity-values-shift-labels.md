# Mapping each class to itself shifts `.npz` labels

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With the classes `["1", "2", "3"]`, stored indexes from 0 to 2, and `values: {"1": "1", "2": "2", "3": "3",
"3a": "3"}`, 19,600 of 20,000 scans got the next lower class. Only the other 400 were reported, as an unknown category.
`site check` and `site train` exited with 0. 0.5.0 reads every label correctly. This is a regression from [applying
`values` to stored numbers](npz-labels-ignore-values.md), which names the ambiguity as its cost.

**Cause.** `indexMappedSpellings` takes the key `"1"` for a stored number, which contradicts the schema's order,
although the entry changes no class.

**Fix.** A key that is a class name means that class, as in 0.5.0, unless another key can only be an index, as `0` in
`{0: 1, 1: 2, 2: 3}`. A key that names one class and indexes another is refused if the mapping does not tell which is
meant: every index is also a class, as in `["1", "0"]`, or one key can only be an index and another only a class. The
refusal depends on the mapping, the schema and the array's dtype, never on a label.

**Cost.** 0.5.0 accepted those ambiguous mappings. `TestClassIndexesUnderAMapping` expected stored numbers for `["1",
"0"]` with `{0: 0, 1: 1}`, which inverts an array of indexes without an issue; that case now expects the refusal. An
array that stores the class names 1 and 2 as numbers is read as indexes despite `{1: 1, 2: 2}`, as in 0.5.0, and its 2
is reported as an unknown category. `site check` [fails for such a mapping](npz-stored-grades-shift.md).

**Tests.** `TestIdentityValuesKeepClassIndexesOrAreRefused`, `TestAmbiguousKeyIsRefusedOnlyForClassIndexes` and
`TestClassIndexesUnderAMapping`.
