# A blank withdrawal with only a date removes the day's earlier results

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `order_by` named a field without times of day. A `D` record without a value removed the day's valid result,
as `withdrawn_result`, and the row got that of three days later. 0.5.0 kept the valid one.

**Cause.** `matchWithdrawal` exempts only `unknownMinute`, and all records of a date have the minute of its midnight.

**Possible fix.** Report `ambiguous_withdrawal` if the withdrawal has neither a value nor a time of day.

**Test.** `TestBlankWithdrawalWithoutATimeOfDayKeepsResults`.
