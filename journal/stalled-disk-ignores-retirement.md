# A node with a stalled disk ignores a retirement

**Found by** an independent tester (a model). Not fixed. Release 0.5.0 has it too.

**Symptom.** The file system with a storage node's profile and data was frozen between `rotate-keys` and `retire-keys`. The latter
printed "no other is trusted". 45 s later the node still served a batch to a retired certificate, although its directory listed
the retirement. `alliance status` called the node unavailable.

**Cause.** `Identity.updateCredentials` saves the profile before it installs the new trust store.

**Possible fix.** Install a retirement in memory first, without waiting for an earlier save that holds `updateMutex`.

**Test.** `TestStalledDiskDoesNotDelayARetirement` is expected to fail.
