# Coordinators stay unreachable for a minute after a clock correction

**Found by** an independent tester (a model). The [fix of future-dated certificates](future-dated-certificates.md)
introduced it.

**Symptom.** Three coordinators started with clocks that were two years behind, for 5 s. They served members 55 s after the
correction, and `pool versions` failed meanwhile. Before that fix, it took 1 s.

**Cause.** `LoadIdentity` replaced the valid certificate by one that had expired by the correct clock. `MaintainCertificate` noticed
only after `renewalCheckInterval`.

**Fix.** The replacement keeps the later expiry, as for [storage nodes](past-clock-expires-certificates.md), so it is valid by both clocks.

**Test.** `TestCoordinatorHasAValidCertificateOnceItsClockIsCorrected`.
