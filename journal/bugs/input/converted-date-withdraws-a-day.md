# A withdrawal with a converted date removes a day's results

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A laboratory's dates were written as `01:00+01:00`, and the patient's pulse had a true time. One blank `D` removed both results
of its day as `withdrawn_result`, and the row got that of three days later. `site check` and `site train` exited with 0. Written as
`00:00Z`, the results stay. This is a regression from [matching withdrawals at midnight UTC](withdrawal-at-midnight-utc.md).
0.5.0 keeps the first result.

**Cause.** `indexWithdrawals` set `hasTimeOfDay` from the results of any test of the patient.

**Fix.** The inference is removed. A blank withdrawal at midnight UTC removes nothing in any offset, and its matches are
reported as `ambiguous_withdrawal`. Inferring from the same test only was rejected: one code may have both dates and times,
for example from two laboratories.

**Cost.** [A withdrawal at a true 08:00+08:00](withdrawal-at-midnight-utc.md) is again only reported.

**Tests.** `TestWithdrawalWithAConvertedDateKeepsTheDayBesideTimedResults`, `TestBlankWithdrawalAtMidnightUTCIsReported`.
