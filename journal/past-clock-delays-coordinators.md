# Coordinators stay unreachable for a minute after a clock correction

**Found by** an independent tester (a model). Not fixed. The [fix of future-dated certificates](future-dated-certificates.md)
introduced it.

**Symptom.** Three coordinators started with clocks that were two years behind, for 5 s. They served members 55 s after the
correction, and `pool versions` failed meanwhile. Before that fix, it took 1 s.

**Cause.** `LoadIdentity` replaces the valid certificate by one that has expired by the correct clock. `MaintainCertificate` notices
only after `renewalCheckInterval`.

**Possible fix.** Keep the certificate with the later expiry, as for [storage nodes](past-clock-expires-certificates.md).

**Test.** `TestCoordinatorHasAValidCertificateOnceItsClockIsCorrected` is expected to fail.
