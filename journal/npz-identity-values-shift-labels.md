# Mapping each class to itself shifts `.npz` labels

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With the classes `["1", "2", "3"]`, stored indexes from 0 to 2, and `values: {"1": "1", "2": "2", "3": "3",
"3a": "3"}`, 19,600 of 20,000 scans got the next lower class. Only the other 400 were reported, as an unknown category.
`site check` and `site train` exited with 0. 0.5.0 reads every label correctly. This is a regression from [applying
`values` to stored numbers](npz-labels-ignore-values.md), which names the ambiguity as its cost.

**Cause.** `indexMappedSpellings` takes the key `"1"` for a stored number, which contradicts the schema's order,
although the entry changes no class.

**Fix.** None yet.

**Test.** `TestIdentityValuesKeepClassIndexesOrAreRefused` is expected to fail.
