# Adding a node rewrote files with larger shards on full nodes

**Found by** an independent tester (a model), in the fix of `full-reserve-blocks-growth.md`.

**Symptom.** With two of six full nodes under 64 MiB, a seventh node made the others' shards grow from 62 to as much as 147 MiB.

**Cause.** Nodes without a reserve lower the plan's k, and a file whose k exceeded the plan's was rewritten, although those
nodes still held its shards. An added node that was not running yet had the same effect on degraded files.

**Fix.** A file is moved if its k is at most the normal one and a rewrite would not raise it, even if it is degraded. If it
must be rewritten, no full node takes a shard that exceeds both the old and the normal size. While an added node takes no
shards, no full node gives its reserve to a file of which it holds none.

**Cost.** If too few nodes remain, the migration waits. Before, it proceeded until the larger shards had used up the
192 MiB of reserve. The ban on larger shards was too strict: see `replacement-stalls-on-full-cluster.md`.

**Tests.** `TestAddingANodeRewritesNoFileWhileTwoNodesHaveNoReserve`, `TestFullNodesWriteNothingWhileAnAddedNodeIsNotRunning`,
`TestRemovalWritesNoOversizedShardToAFullNode`.
