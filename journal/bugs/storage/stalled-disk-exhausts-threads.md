# A stalled disk exhausted a storage node's threads

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** Under reads, the node gained about 100 threads a second, and crashed at 10,000.

**Cause.** Each read of a shard held a thread until the disk answered, and its caller gave up and asked again.

**Fix.** At most 64 shard reads, and 32 block reads of each index, are in progress. Further ones wait without a thread. The
find's run now peaks at 80 threads. A read that never started does not mark its shard as corrupt.

**Rejected.** Refusing all reads while a write is stalled: such a disk may still serve them, and may hold the k-th shard.

**Test.** `TestStalledDiskHoldsABoundedNumberOfReads`.
