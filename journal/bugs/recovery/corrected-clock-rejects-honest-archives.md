# After a clock correction, a restore rejects every honest archive

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The coordinators' clocks were 2 minutes or an hour fast at the first start, and were corrected before the first table was
added. After the trail was sealed, a restore took all three archives for another alliance's (3 of 3 runs). From a backup,
`resume --allow-new-pool-id` then lost an acknowledged join and a lowered cap. With correct clocks, or before
[the comparison of trails](empty-pool-log-admits-a-foreign-archive.md), the restore succeeded.

**Cause.** If the ledger is sealed, `conflictsWith` applies `startsBefore` without a vote. The ledger retains its first policy event
for good, and an archive keeps its unsealed start until it gets a new snapshot.

**Fix.** [That comparison](empty-pool-log-admits-a-foreign-archive.md) was undone.

**Test.** It called the comparison, and was deleted with it.
