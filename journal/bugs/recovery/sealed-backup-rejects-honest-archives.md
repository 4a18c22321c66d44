# A sealed backup from before a waiver rejects every honest archive

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** After the loss of all disks, an unsealed backup was resumed under a new pool ID. A later restore used a sealed backup
of the earlier ID, and took all three archives for another alliance's (2 of 2 runs). From the unsealed backup, or before
[the comparison of trails](empty-pool-log-admits-a-foreign-archive.md), it replayed them.

**Cause.** `conflictsWith` lets no later unsealed snapshot replace a sealed trail, even if every archive has it.

**Fix.** [That comparison](empty-pool-log-admits-a-foreign-archive.md) was undone.

**Test.** `TestSealedBackupFromBeforeAWaiverAcceptsTheArchives`.
