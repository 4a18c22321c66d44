# The mapping's `values` is ignored for numeric `.npz` labels

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With `values: {"0": pneumonia, "1": normal}` and the schema's order `[normal, pneumonia]`, every label was
inverted: 18,000 cases instead of 2,000. `site check` had no issue, and `site train` spent its budget. The same arrays
and mapping were read correctly from Parquet. 0.5.0 does the same.

**Cause.** `getClassName` replaces a number with the schema's value at that index, before the encoder applies `values`.

**Fix.** None yet.

**Test.** `TestNumPyLabelsFollowTheMappedValues` is expected to fail.
