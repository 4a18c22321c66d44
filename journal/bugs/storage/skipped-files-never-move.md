# Files that a migration skipped were not moved after their shards returned

**Found by** an independent tester of 0.6.0 (a model).

**How it showed.** Two of five storage nodes were stopped with intact disks, and two others restarted empty. The operator replaced the
stopped two. `remove-node` named lost batches and advised bringing back a disk, so both were started again, and the migration finished.

- In 2 of 3 runs, `alliance status` then exited with 0 and tolerated two storage failures. Two disks failed 30 s later. That destroyed
  five or six tiles and all seven calibration batches, and `audit export` failed.
- In the third, five tiles were unreadable without any further failure: the returned nodes left before the empty ones had repaired.
  With one empty node down during the return, that happened in 2 of 6 runs.

If the two nodes returned before their replacement, nothing was lost in 2 of 2 runs.

**Cause.** `SkipLostFiles` [gives an unreadable file the new epoch](../../lost-shards.md), without an operator, unless it is an unrecalled
batch of the pool. Re-encoding, the end of a migration and `IsFullyRedundant` considered only a layout's epoch and data shard count. So
the file kept its slots on the removed nodes, got none on the added ones, and counted as migrated. By the code, the same held for
models, and for pending, rejected and recalled batches.

**Fix.** A node recognizes a skipped layout by holders that differ from the nodes of its epoch, which also covers those of 0.5.0.

- Unless the file is confirmed lost, it is migrated, and until then it is a missing shard on every node: status tolerates no failure.
- Before a command that can finish a removal, a node checks that the skipped files with a slot on a leaving node are [still unreadable](skipped-file-blocks-migration.md).
  After its writes, it calls the silent holders, because a returned node serves shards before a heartbeat notices it.
- `resume` made the same assumption: if the newest layout was a skipped one, it demanded `add-node` for a removed name. It now accepts
  the names that were removed at cluster version 4. Only a unit test showed this.

**Rejected.** A mark in the ledger: 0.5.0's layouts would lack it, and the ledger cannot tell whether a file is readable.

**Cost.** After the first membership change, a node scans its catalog at each start, and is `repairing` until it is done. Every node
checks each skipped file once a second, at up to 200 files a second, so it also reports a lost tile whose holders have all left. While
a remaining holder is down, the loss is unconfirmed: status tolerates no failure.
The checks read one shard at a time. With 208 lost batches and 10 ms of added latency on a loaded host, a removal took 189 s, against 1 s without a loss.

**Later fixes.** [A removal while another holder is down](skipped-file-with-stopped-holder.md), and
[a restart during a later migration](skipped-file-after-restart.md).

**Limit.** Shards that return between the last check and its commit leave with their node.
`TestSkippedFileKeepsShardsThatReturnBeforeADelayedCommit` delays the command in a proxy, and is expected to fail.

No rule closes this while a dead node is removable. Take one run in which the leaving node is dead, and one in which it returns
after the last message that anyone sent to it. Until its next message arrives, every other process has the same state in both.
The first run must commit, so the second can. A second check, a probe by the leader, an expiry of the command, or an announcement by the
returning node would only shorten the interval. The outcome is that of a node that returns just after its removal.

**Tests.** `TestSkippedFileIsMovedAfterItsShardsReturn`, `TestSkippedFileIsMovedAfterTheMigrationAndARestart`,
`TestResumeAcceptsASkippedLayoutWithARemovedNode`.
