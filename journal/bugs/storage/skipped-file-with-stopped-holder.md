# A removed node left with a skipped file's shard while another holder was down

**Found by** a model, while it fixed [a blocked migration](skipped-file-blocks-migration.md).

**Symptom.** Of five storage nodes, one was stopped and three restarted empty. The removal of the stopped one skipped the lost files.
The fifth node then stopped, and the leaving one returned. The removal finished, and the files stayed unreadable after the fifth
restarted, although the two disks held enough shards.

**Cause.** `confirmUnreadable` counted a remaining holder that was down, or failed a read, as having no shard.

**Fix.** The migration's last files also wait if a leaving node serves an intact shard of a skipped file, and the intact shards and the
unchecked remaining holders together reach its data shard count. The wait ends when those holders answer or are removed, or when the
leaving node has been down for 30 s.

**Rejected.** Waiting for every silent holder: that [kept dead nodes from leaving](skipped-file-blocks-migration.md).

**Cost.** Meanwhile `remove-node` does not return, and only the storage nodes' logs name the holder. The migration's last files, about 32
for each node, keep their old layouts.

**Limit.** A leaving node that is silent or fails a read [for 30 s](restart-ends-removal-wait.md) counts as dead.

**Tests.** `TestRemovalWaitsForAStoppedHolderOfASkippedFile`, `TestDeadHolderOfASkippedFileIsRemovable`,
`TestRemovalOfADeadNodeDoesNotWaitForAHolderOfASkippedFile`.
