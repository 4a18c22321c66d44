# A skipped file stops the migration of readable batches

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Three storage nodes lost their disks, the operator recalled every batch, and sites published seven more. The operator
added four nodes, started two of them, and removed two of the old three. Those two stopped after the migration had skipped the lost
files. With all five remaining nodes running, `remove-node` did not return, and `lost_batches` named nothing to recall. The seven
batches were readable but were not moved, so stopping one more node made all of them unreadable (2 of 2 runs).

The removal finished if the two nodes stopped before it began, and before [skipped files were checked again](skipped-files-never-move.md).

**Cause.** Before it wrote any of a migration's last files, `prepareReplacement` required each skipped file to be confirmed lost. With
half of that file's nodes silent, this needed `isLossAccepted`, which is false while an unrecalled batch lacks an answering majority,
even a readable one. Only the migration would give those batches other nodes, so each waited for the other.

**Fix.** The skip has already confirmed the loss, so `confirmUnreadable` only counts the intact shards on the nodes that answer. The
migration's last files wait while a skipped file is readable, and that file is moved first.

**Cost.** A removal no longer waited for a remaining holder that was down, which [could lose a file](skipped-file-with-stopped-holder.md).
It now waits for that holder, but only while a leaving node serves a shard.

**Test.** `TestSkippedFileOfStoppedNodesDoesNotBlockAReadableBatch`.
