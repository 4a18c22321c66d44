# A full storage node replaces its unsaved checkpoint with an older one

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Two of five storage disks filled at version 3, and a third at version 6. After `rotate-keys` and `retire-keys`, the third node
served the checkpoint of version 6. Once the coordinators and the two healthy nodes were down, it answered "no signed checkpoint", and a
pull of version 6 timed out (2 of 2 runs). The pull succeeded if all three disks filled at version 6, and with 0.5.0.

**Cause.** `getSignedVersion` reads only the index, whose checkpoint is invalid after the retirement. `copyFromPeers` therefore asks for
version 0 or later, and `saveCheckpoint` lets any valid response replace `verifiedNote`.

**Fix.** A checkpoint does not replace a newer one in memory that is still valid.

**Test.** `TestOlderCheckpointDoesNotReplaceAnUnsavedOne`.
