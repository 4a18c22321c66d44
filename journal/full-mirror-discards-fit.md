# A mirror that fills or turns read-only during a fit loses the fit and its epsilon

**Found by** an independent tester (a model). Not fixed.

**Symptom.** The mirror's disk filled, or was remounted read-only, after the charge. `site train` exited with 1, and stored neither
the generator nor the reference. Epsilon 2 was spent, and at a cap of 2 the repeat was refused.

**Cause.** `saveArtifact` tolerates only `errMirrorUnreadable`. A failed write of the mirror is another error, so it returns
before the header is written. [mirror-stall-discarded-fit](mirror-stall-discarded-fit.md) fixed only failed reads and locks.

**Possible fix.** Tolerate a failed write of the mirror there too, because it already holds the charge.

**Test.** `TestFitIsKeptIfTheMirrorBecomesUnwritable`.
