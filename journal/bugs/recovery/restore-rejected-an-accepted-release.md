# A restore rejected a release that was in the pool

**Found by** the independent check of 0.5.0 (a model), area operator.

**Symptom.** A release was `rejected` and in the pool at once, and `audit verify` passed.

**Cause.** A suspension during the restore rejected pending releases before the catalogs had supplied their acceptance.

**Fix.** `resume` recovers the catalogs first. From cluster version 4, a suspension during a restore leaves pending
releases to `resume`; below that, the leader refuses it while one is pending. The verifier fails on a recovered batch
that the same restore rejected.

**Cost.** A trail that already holds such a reversal no longer verifies.

**Test.** `TestLostSuspensionDoesNotRejectAnAcceptedRelease`,
`TestSuspensionDuringARestoreLeavesPendingReleasesToResume`.
