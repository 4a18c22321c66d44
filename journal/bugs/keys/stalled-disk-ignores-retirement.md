# A node with a stalled disk ignores a retirement

**Found by** an independent tester (a model). Release 0.5.0 has it too.

**Symptom.** The file system with a storage node's profile and data was frozen between `rotate-keys` and `retire-keys`. The latter
printed "no other is trusted". 45 s later the node still served a batch to a retired certificate, although its directory listed
the retirement. `alliance status` called the node unavailable.

**Cause.** `Identity.updateCredentials` saves the profile before it installs the new trust store.

**Fix.** `AppendKeyChanges` installs a retirement in memory without disk access and without `updateMutex`, and then waits for the save
as before. An update that was in progress keeps the longer history. A retirement that arrives together with an introduction
waits up to 1 s for the ordinary update, so that on a working disk a new generation still takes effect with its secrets, and after its save.

**Cost.** A node whose disk stalls before `rotate-keys` has no valid certificate from the retirement until the disk recovers.

**Tests.** `TestStalledDiskDoesNotDelayARetirement` and `TestStalledSaveOfAnIntroductionNeitherDelaysNorRevertsARetirement`.
