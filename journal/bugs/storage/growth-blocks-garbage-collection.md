# Re-encoding filled full nodes until they could collect no garbage

**Found by** an independent tester (a model), in the fix of `full-reserve-blocks-growth.md`.

**Symptom.** After a sixth node joined five full ones, up to three fell under 16 MiB. Their catalogs stopped, so they never
deleted the replaced shards, and the migration stopped.

**Cause.** A node compared a free space that was up to 500 ms old with 64 MiB, and counted neither the shard nor the writes
in progress. A node that took over a table's fits also cached 105 MiB of scans, whatever its free space. That showed only
in the second run after the fix for shards.

**Fix.** Each write measures the disk. It is admitted if 64 MiB are free, and 32 MiB remain after all admitted shards. A
rewrite's plan omits the nodes that would refuse its shard for its size, since they still report a reserve. A fit
caches nothing that would leave under 512 MiB.

**Rejected.** One limit of 64 MiB after the write. A node would stop just above it, refuse every shard, and still report a reserve.

**Cost.** One `statfs` for each shard. On a nearly full node, each fit reads its uncached files again.

**Still open.** A node that other files take under 16 MiB deletes no garbage: `TestNodeWithAStoppedCatalogCollectsGarbage`.

**Tests.** `TestShardsLeaveTheSpaceOfTheIndexes`, `TestCacheLeavesTheReservedSpaceFree`.
