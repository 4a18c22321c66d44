# A blank withdrawal with only a date removes the day's earlier results

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `order_by` named a field without times of day. A `D` record without a value removed the day's valid result,
as `withdrawn_result`, and the row got that of three days later. 0.5.0 kept the valid one.

**Cause.** `matchWithdrawal` exempts only `unknownMinute`, and all records of a date have the minute of its midnight.

**Fix.** A withdrawal without a value at midnight, local or [UTC](withdrawal-at-midnight-utc.md), removes nothing. Its matches are reported as
`ambiguous_withdrawal`. One with a value still removes the earlier results of its date with that value.

**Cost.** A true midnight is treated alike, because exports also write dates as timestamps.

**Tests.** `TestBlankWithdrawalWithoutATimeOfDayKeepsResults`, `TestAmbiguousWithdrawalIsReported`.
