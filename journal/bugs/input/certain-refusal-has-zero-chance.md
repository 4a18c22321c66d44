# `site check` gives a certain refusal a chance of 0%

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** For a table with an unreadable part, `site check` failed, but printed "Chance that training is refused for this:
0.0%". `site train` refused every time. 0.5.0 has no such finding.

**Cause.** `listLocalFindings` leaves `RefusalProbability` at zero for the issues that `CheckUnreadFiles` refuses.

**Fix.** `MarkCertainRefusals` asks `CheckUnreadFiles` about each such finding, at no cost.

**Test.** `TestCheckDoesNotGiveACertainRefusalAChanceOfZero`.
