# A withdrawal with an unreadable value removes the correct result

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A final lactate of 9 mmol/L was followed by 20 mg/dL, `entered in error`, at the same time. The 9 was
removed as `withdrawn_result`, and both commands exited with 0. A value beyond the range did the same with
`out_of_range: missing`. This is a regression from applying withdrawals.

**Cause.** `matchWithdrawal` takes `missingCode` for a withdrawal without a value, but an unreadable value has that code
too.

**Fix.** Only a missing value withdraws every result of its minute. After an unreadable one, those results are used and
reported as `ambiguous_withdrawal`.

**Cost.** A withdrawal whose value is a remark removes nothing until the mapping lists that remark under `missing`.

**Tests.** `TestWithdrawalOfAnUnreadableValueKeepsOtherResults`, `TestAmbiguousWithdrawalIsReported`.
