# A restart of the leaving node ended a removal's wait for a skipped file

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A removal [waited for a stopped holder](skipped-file-with-stopped-holder.md) of 14 skipped files. The leaving node was
restarted, and was down for 1 s. The removal finished in that second, and all 14 files were lost.

**Cause.** `confirmUnreadable` counted a leaving node as dead after one failed heartbeat or read. A skip that finished a removal made
the same mistake.

**Fix.** A leaving node that fails to answer is presumed to have its shard for `restartTimeout`, 30 s. The removal waits if that shard
could complete a skipped file. The period starts when heartbeats last changed the node's reachability, or when a leaving node last served
a necessary shard. A checking node that restarts begins a new period, so nothing is persisted. A skip of a removal's last files gets
the same check.

**Cost.** A removal that skips files whose shards a dead node could complete ends 30 s after that node's stop, or after the start of a
checking node, at the earliest. A leaving node in a restart loop must be stopped. The final skip reads its files' shards once more.
Meanwhile its last files keep their old layouts. A removal without skipped files does not wait.

**Limits.** A leaving node that is down for longer counts as dead, because dead nodes must be removable.
`TestSkippedFileKeepsShardsThatReturnAfterTheRestartTimeout` is expected to fail. The check has since been extended to
[every skip during a removal](concurrent-skip-ends-removal-wait.md).

**Tests.** `TestRemovalWaitsForARestartOfTheLeavingNode`, `TestFinalSkipWaitsForARestartOfTheLeavingNode`.
