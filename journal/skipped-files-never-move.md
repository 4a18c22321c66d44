# Files that a migration skipped are not moved after their shards return

**Found by** an independent tester of 0.6.0 (a model).

**How it showed.** Two of five storage nodes were stopped with intact disks, and two others restarted empty. The operator replaced the
stopped two. `remove-node` named lost batches and advised bringing back a disk, so both were started again, and the migration finished.

- In 2 of 3 runs, `alliance status` then exited with 0 and tolerated two storage failures. Two disks failed 30 s later. That destroyed
  five or six tiles and all seven calibration batches, and `audit export` failed.
- In the third, five tiles were unreadable without any further failure: the returned nodes left before the empty ones had repaired.
  With one empty node down during the return, that happened in 2 of 6 runs.

If the two nodes returned before their replacement, nothing was lost in 2 of 2 runs.

**Cause.** `SkipLostFiles` [gives an unreadable file the new epoch](lost-shards.md), without an operator, unless it is an unrecalled
batch of the pool. Re-encoding, the end of a migration and `IsFullyRedundant` consider only a layout's epoch and data shard count. So
the file keeps its slots on the removed nodes, gets none on the added ones, and counts as migrated. By the code, the same holds for
models, and for pending, rejected and recalled batches, which breaks P2.

**Fix.** Open.

**Test.** `TestSkippedFileIsMovedAfterItsShardsReturn` is expected to fail.
