# A withdrawn value outside the range supplies the label

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With `out_of_range: missing`, a result of 999 was withdrawn with the same time and value. Its label displaced that of the
remaining record: 1,320 cases instead of 1,200. Only `out_of_range` was reported, and `site check` and `site train` exited with 0. The
reference promises the remaining record's label, or `ambiguous_withdrawal`. This is no regression.

**Cause.** Both values have the missing code, so the withdrawal is ambiguous. For a missing result, `withdrawResults` looks up only
unambiguous withdrawals, and reports nothing.

**Fix.** A value that has the missing code is matched by its text. A withdrawal with another such text, or one that precedes the
result, is reported as `ambiguous_withdrawal`. Readable results of that minute are still only reported.

**Cost.** One map entry for each unreadable result while a long file with `status` is read.

**Limit.** `999` and `999.0` differ, so that match is only reported. The withdrawn value keeps its own issue, such as `out_of_range`.

**Tests.** `TestWithdrawnRecordOutsideTheRangeSuppliesNoLabel`, `TestUnreadableResultIsWithdrawnByItsText`.
`TestWithdrawalMatchesAnOutlierInAnotherNumberFormat` shows the limit, and is expected to fail.
