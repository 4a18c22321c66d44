# After a stall of its profile, a gateway's clean exit does not save its newest version

**Found by** an independent tester (a model). It was an unreleased regression: 0.5.0 does not have it.

**Symptom.** A gateway served versions 9 and 10 while the file system with its profile was frozen. The disk recovered, the gateway served
version 10 again, and it exited with status 0 on `SIGTERM`. In two runs of two, the profile held version 9. Every node and site was then
rolled back to version 9, and another batch became version 10. That exceeds the exchange's fault assumptions, but clients promise to refuse
the fork. `pool pull` accepted it. Without the stall, and with 0.5.0, the profile held version 10 and the pull was refused.

**Cause.** During a stall, `advanceStoredTree` returns the zero tree, which `acceptTree` assigns to `storedPrefix`. The stalled write of
version 9 completes later, and its result is discarded. `SaveState` replaces only `storedPrefix`, so it keeps version 9. Reading version 10
again does not save it, because `acceptTree` returns early for a version that is not newer. Only a later version repairs the file.

**Fix.** [The change that caused it](../readers/gateway-forgets-versions.md) was undone.

**Test.** It depended on that code, and was removed with it.
