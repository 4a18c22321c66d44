# A mirror that failed at the end of a fit lost the fit and its epsilon

**Found by** an independent tester (a model), in the fix of [hung-mirror-blocked-site](hung-mirror-blocked-site.md).

**Symptom.** The mirror stalled for 15 s after the charge. `site train` exited with 1, and stored no artifact.

**Cause.** The artifact's header was written only after the mirror had its ID, and that update now had a timeout.

**Fix.** The header is written even if the mirror is unreadable. Both ledgers already hold the charge, and the update
before the artifact's first use copies the ID from the header.

**Test.** `TestFitIsKeptIfTheMirrorFailsAfterItsCharge`.
