# A restart during resume kept the pool ID

**Found by** a tester (a model).

**Symptom.** After the loss of every disk, `resume --allow-new-pool-id` kept the ID if the coordinator restarted
meanwhile.

**Cause.** The waiver of the archives was durable, but the need for a new ID was in memory.

**Fix.** The waiver first writes that need into the restored state, which every replica copies. A ledger command would
not do, because a backup may predate cluster version 4.

**Cost.** Waiving most archives changes the pool ID even if their nodes answer a moment later.

**Test.** `TestNeedForANewPoolIDOutlastsARestart`.
