# A mirror that fills or turns read-only during a fit lost the fit and its epsilon

**Found by** an independent tester (a model).

**Symptom.** The mirror's disk filled, or was remounted read-only, after the charge. `site train` exited with 1, and stored neither
the generator nor the reference. Epsilon 2 was spent, and at a cap of 2 the repeat was refused.

**Cause.** `saveArtifact` tolerated only `errMirrorUnreadable`. A failed write of the mirror was another error, so it returned
before the header was written. [mirror-stall-discarded-fit](mirror-stall-discarded-fit.md) fixed only failed reads and locks.

**Fix.** Since [mirror-outage-hides-saved-fit](mirror-outage-hides-saved-fit.md), no failed ledger update after the charge discards
a fit, because both ledgers already hold it. With either fault, `site train` stores both artifacts, warns and exits with 0.

**Test.** `TestFitIsKeptIfTheMirrorBecomesUnwritable`.
