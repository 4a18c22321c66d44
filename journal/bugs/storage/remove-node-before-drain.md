# `remove-node` returned before the node was drained

**Found by** the independent check of 0.5.0 (a model), in the operator and storage areas.

**How it showed.** Removing the node that was added last, while its addition still migrated, printed "can be shut down"
after 0.1 s. With that host erased and one more disk lost, about 300 of 900 accepted batches were unreadable.

**Cause.** The command waited while `StorageNodes` held the name, in a directory that it had fetched before the change.
A node whose addition is unfinished is only in `NextStorageNodes`, so the loop never ran. The ledger was right.

**Fix.** The command waits until a linearizable read of the directory has the name in neither list
(`Directory.HasStorageNode`). The ledger drops a name only when every file has a layout of the newest epoch, which
covers every overlap of additions and removals. It costs nothing.

**Test.** `TestRemoveNodeWaitsForTheDrainOfAnUnfinishedAddition`.
