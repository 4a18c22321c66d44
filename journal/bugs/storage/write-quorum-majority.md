# The write quorum was not a majority

**Found by** the independent check of 0.5.0 (a model), in storage and in history.

**Symptom.** Three of six nodes acknowledged a batch. After overlapping removals from six nodes to three, a write needed all
three. No data was lost.

**Cause.** The quorum was k + f, which is n / 2 for k = 1 and an even n. During a migration, f comes from the larger
membership, but only the new one takes shards.

**Fix.** `erasure.GetMinWriteCount` adds one node where the quorum would be half. Writes, hedges, `storage_full`, the choice
of the fitting node and status all use that majority, and `checkFounding`, which assumed it, is now right. The leader refuses to
remove a running node if a write would then need each of three or more remaining nodes.

**Rejected.** Lowering f during a migration: the batch would not survive a minority of the members.

**Cost.** Half of an even cluster takes no publish. That includes a cluster with its largest minority down, from
`add-node` until the new node runs. A cluster of two needs both nodes.

**Tests.** `TestHalfOfTheNodesAcknowledgeNoWrite`, `TestRemovalNeverMakesEveryRemainingNodeNecessary`.
