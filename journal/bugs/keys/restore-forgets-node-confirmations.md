# After a restore during a rotation, `retire-keys` waits for every node

**Found by** a tester of 0.8.0's development (a model).

**Symptom.** The backup preceded `rotate-keys`. After the restore, `alliance keys` listed every node at generation 1, although all ran with generation 2.

**Cause.** The ledger had lost each `ConfirmGeneration`, and a profile remembered only that it had sent one. Members forget that at `join`; nodes do not join.

**Fix.** A node that sees a new lineage in the directory confirms again. The lineage is kept in memory, so no profile format changes. In
a pool that was both restored and rotated, each start of a node costs one call, which adds no log entry if the ledger has the record.

**Test.** `TestNewPoolLearnsAgainWhoHasFollowedARotation`.
