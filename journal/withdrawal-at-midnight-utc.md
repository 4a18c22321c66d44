# A blank withdrawal at 08:00+08:00 removes nothing

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A result at `2024-03-02T08:00:00+08:00` was followed by a `D` record with that time and no value. The result was used and
reported as `ambiguous_withdrawal`, and `site check` and `site train` exited with 0. At 08:01 it was removed. This is a regression from
[exempting dates](withdrawal-removes-a-day.md). 0.5.0 applied no withdrawal.

**Cause.** `encodeKeys` set `mayLackTimeOfDay` for midnight in UTC, even if the cell stated another time of day with its offset.

**Fix.** `mayLackTimeOfDay` is set only for local midnight, or for midnight UTC that is written as 00:00. Another spelling of midnight UTC
counts as a time of day if any mapped result of the same patient has another time of day. Other patients' times have no effect.

**Cost.** If all times of a patient are midnight UTC, the result is still used and reported as `ambiguous_withdrawal`. Such records are
identical to dates that were stored in UTC and exported with the local offset. Dropping the UTC condition altogether would
[remove a day's results](withdrawal-removes-a-day.md) from those exports. A converted date among a patient's true times is taken for a time.

**Tests.** `TestBlankWithdrawalAtMidnightUTCRemovesItsResult`, `TestBlankWithdrawalAtMidnightUTCDependsOnItsPatientsTimes`.
