# One patient's malformed records decided the input check

**Found by** the independent check of 0.5.0 (a model), in the privacy area.

**Symptom.** The exchange received 24 charges from 24 fits without one patient, and none with that patient, who had a
note of 5,000 lines or 5,000 records with an unquoted comma.

**Cause.** One score of the check counted malformed records, so its sensitivity had no bound.

**Fix.** That score is gone from the check. `site check`, whose result stays at the site, still fails on it.

**Rejected.** Counting the distinct IDs in malformed records. Their fields may be shifted, so one patient can show any
number of IDs.

**Cost.** `site train` now fits a file that is mostly malformed, if enough patients are readable.

**Tests.** `TestMalformedRecordsOfOnePatientDoNotRefuseTraining`. `TestOnePatientChangesTheGateScoreByAtMostOne` had
never varied this count, and now does.
