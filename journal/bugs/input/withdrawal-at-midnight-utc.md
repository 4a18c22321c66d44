# A blank withdrawal at 08:00+08:00 removes nothing

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A result at `2024-03-02T08:00:00+08:00` was followed by a `D` record with that time and no value. The result was used and
reported as `ambiguous_withdrawal`, and `site check` and `site train` exited with 0. At 08:01 it was removed. This is a regression from
[exempting dates](withdrawal-removes-a-day.md). 0.5.0 applied no withdrawal.

**Cause.** `encodeKeys` sets `mayLackTimeOfDay` for midnight in UTC, even if the cell states another time of day with its offset.

**Fix.** None. The result is used, as in 0.5.0, and reported as `ambiguous_withdrawal`. A withdrawal that repeats the value works.

**Failed attempt.** Midnight UTC in another offset counted as a time of day if any result of the patient had another time of day. That
[removed a day's results](converted-date-withdraws-a-day.md) which 0.5.0 read correctly, so it was undone. The records are
identical to dates that were stored in UTC and exported with the local offset, where the withdrawal may refer to another result of the day.

**Tests.** `TestBlankWithdrawalAtMidnightUTCRemovesItsResult` is expected to fail. `TestBlankWithdrawalAtMidnightUTCIsReported` checks the issue.
