# One new site closed an open revision

**Found by** the independent check of 0.7.0 (a model). Six of eight sites published from revision 2. After a ninth had trained on revision 1, they
published from their superseded generators again.

**Cause.** Every calibration compared the revision's sites with the opening count again, which grows with the first revision's sites and with *c*.

**Fix.** From cluster version 6, an open revision stays open while 2*c* + 1 members have calibrated it. That is the first revision's rule, and the least with
which colluders do not set the thresholds. A view still needs 5*c* publishers of the revision. The state now depends on its history, so the auditor
recomputes it after each calibration, change of *c* and change of members, and no longer only at a release.

**Cost.** After *c* has risen, colluders can be more than a fifth of an open revision's sites, as they can be of a young table's.

**Tests.** `TestOpenRevisionStaysOpenWhenASiteJoins`, `TestAuditFollowsARevisionThatStaysOpen`.
