# `remove-node` releases the intact copies of a shard that is corrupt on the last node

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** One bit of one shard was flipped on one of three storage nodes, after a scrub pass. The two intact nodes were
removed, one at a time, and `remove-node` said "can be shut down" for each. Once they were erased, the accepted batch was in
`lost_batches`, and a pull of the published view timed out (2 of 2 runs, and one of 0.5.0). Nothing was lost without the
corruption, or without the removals.

The corruption must be newer than the last scrub or read of that shard, which in a large pool can be a week old. A removal
loses a file only if fewer than *k* intact shards remain. In practice, that means a removal that leaves one node.

**Cause.** A migration keeps a file's shards where it can. `moveShards` counted a remaining node as durable if
`list-present-shards` named the file, and that call reads only the shard index. If no node was added, no shard was read.

**Fix.** If a move drops a holder, and the plan's `FaultCount` is 0 or below a minority of the file's holders, `moveShards`
counts a kept shard only after it has read and verified it (`requiresVerifiedShards`). With too few intact shards, the file is
repaired or rewritten from the leaving nodes. If those are down too, the batch is listed as lost, and the removal waits for
them or for a recall, as it does for a missing shard.

**Rejected.** Rewriting every file when `FaultCount` is 0 would need space for a second copy of each group of files on a
remaining node that may be full, also without corruption.

**Cost.** A removal that leaves one node, or a replacement of one of two, reads each kept shard once. No format changes.

**Tests.** `TestRemovalDoesNotRelyOnACorruptShard`, `TestRemovalDoesNotRelyOnACorruptShardOfAFullNode` and
`TestRemovalWaitsForAStoppedNodeWithTheLastIntactShard` fail without the fix. `TestShrinkingToOneFullNodeRewritesNoIntactFile`
and `TestReplacementsAndGrowthOfASoleNodeFinish` check that the other migrations of small clusters still finish.
