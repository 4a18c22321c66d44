# The mapping's `values` is ignored for numeric `.npz` labels

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With `values: {"0": pneumonia, "1": normal}` and the schema's order `[normal, pneumonia]`, every label was
inverted: 18,000 cases instead of 2,000. `site check` had no issue, and `site train` spent its budget. The same arrays
and mapping were read correctly from Parquet. 0.5.0 does the same.

**Cause.** `getClassName` replaces a number with the schema's value at that index, before the encoder applies `values`.

**Fix.** The cell keeps its stored number, and an entry of `values` or `missing` for that number takes precedence. Other
numbers remain indexes, unless an entry contradicts the schema's order: then the array is read as in Parquet, so that
`{"0": pneumonia}` alone reports the label 1 and does not make every scan a case.

**Cost.** If the schema's values are numbers other than their indexes, such as `["1", "2"]`, the key `"1"` can mean a
class or a stored number. [The other keys decide](npz-identity-values-shift-labels.md).

**Tests.** `TestNumPyLabelsFollowTheMappedValues`, `TestClassIndexesUnderAMapping` and
`TestNumPyBooleansFollowTheMappedValues`.
