# `remove-node` releases the intact copies of a shard that is corrupt on the last node

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** One bit of one shard was flipped on one of three storage nodes, after a scrub pass. The two intact nodes were
removed, one at a time, and `remove-node` said "can be shut down" for each. Once they were erased, the accepted batch was in
`lost_batches`, and a pull of the published view timed out (2 of 2 runs, and one of 0.5.0). Nothing was lost without the
corruption, or without the removals.

The corruption must be newer than the last scrub or read of that shard, which in a large pool can be a week old. A removal
loses a file only if fewer than *k* intact shards remain. In practice, that means a removal that leaves one node.

**Cause.** A migration keeps a file's shards where it can. `moveShards` counts a remaining node as durable if
`list-present-shards` names the file, and that call reads only the shard index. If no node is added, no shard is read.

**Suggested fix.** Before a move that drops a holder, read and verify the remaining shards if a minority of the earlier
holders could leave fewer than *k* of them. More simply, rewrite each file when `plan.FaultCount` is 0.

**Test.** `TestRemovalDoesNotRelyOnACorruptShard`, an expected failure.
