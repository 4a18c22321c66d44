# One mapped boolean merges both `.npz` classes

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With a boolean array `is_normal`, `values: {"TRUE": normal}` and `default: pneumonia`, all 20,000 scans
were normal, instead of 18,000. `site check` had no issue, and `site train` spent its budget. Parquet gives the right
labels. 0.5.0 inverts them all, so this is no regression.

**Cause.** `indexMappedSpellings` sets `overridesClassOrder` only for numeric entries, so `False` is still the index 0.

**Fix.** If an entry for `TRUE` or `FALSE` contradicts the schema's order, no boolean is read as an index. Arrays of
numbers are unaffected. Without such an entry, `True` is still the index 1, even for the classes `["yes", "no"]`.

**Test.** `TestMappedBooleanOverridesTheClassOrder`.
