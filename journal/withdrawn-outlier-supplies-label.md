# A withdrawn value outside the range supplies the label

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With `out_of_range: missing`, a result of 999 was withdrawn with the same time and value. Its label displaced that of the
remaining record: 1,320 cases instead of 1,200. Only `out_of_range` was reported, and `site check` and `site train` exited with 0. The
reference promises the remaining record's label, or `ambiguous_withdrawal`. This is no regression.

**Cause.** Both values have the missing code, so the withdrawal is ambiguous. For a missing result, `withdrawResults` looks up only
unambiguous withdrawals, and reports nothing.

**Fix.** None yet.

**Test.** `TestWithdrawnRecordOutsideTheRangeSuppliesNoLabel` is expected to fail.
