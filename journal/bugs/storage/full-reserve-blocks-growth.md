# New files used up the reserve of full nodes, and the cluster could not grow

**Found by** the independent check of 0.5.0 (a model), in storage.

**Symptom.** With two of five nodes full, publishing continued until they refused all shards. No migration to added nodes
then moved a file.

**Cause.** A new file avoided the full nodes, and was at once re-encoded onto their reserve. Below 64 MiB they counted as
down, and a migration tolerates one such node.

**Fix.** A full node takes a re-encoded file only if it holds a shard of it, or if a migration has no quorum without it.
A node that answers and has used up its reserve no longer counts as down: the migration writes with a smaller k.

**Rejected.** Using the reserve only for shards that shrink. Going from six nodes to five enlarges them, so no node of a
full cluster could be replaced.

**Cost.** While two nodes are full, new files stay at a smaller k and fill the others sooner.

**Tests.** `TestNewFilesDoNotUseTheReserveOfFullNodes`, `TestClusterGrowsAfterTwoNodesHaveUsedTheirReserve`.
