# `site check` misjudges filled rows whose join key is a date

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A correct joined file with merged ID cells listed more visit dates than the input. Every label was read, but
`site check` failed with `blank_joined_id` for 16 dates, and advised `fill_down`, which was set. This is a regression from
[reporting lost rows](unidentified-joined-rows-pass-site-check.md). Conversely, with 30 dates and unknown IDs, 600 of 1,200
positive labels were lost and `site check` passed, as before. 0.5.0 mislabels both exports.

**Cause.** `reportFilledKeys` decides for each key, and many patients share a date. One match hides every lost row of that date,
and without one, any other patient's record counts as evidence.

**Fix.** None yet.

**Test.** `TestFilledRowOfAnAbsentVisitDateIsNotReported` and `TestLostFilledRowWithASharedDateIsReported` are expected to fail.
