# A replay discards the record of a later storage node

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** In a history of 0.5.0, only `storage-4`, which was added after the backup, held an acknowledged join. It called the restored
coordinator for 6 s and stopped. The other storage nodes then started, and the restore replayed an archive that lacked `storage-4`.
`resume` kept the pool ID and lost the join (2 of 2 runs), although the leader had not changed. It refused if no archive was newer than
the backup, or if `storage-4` kept running.

**Cause.** [`recordUncomparedNode`](late-report-counts-a-lost-archive.md) stores the `RestoreID`, and `addUncomparedNodes` ignores a record
with another one. Each replay calls `BeginRestore`, which changes that ID.

**Fix.** None yet. The record could hold the node's storage epoch. A replay would then delete it only if the new state lists the node,
or has a later epoch.

**Test.** `TestReplayKeepsTheRecordOfALaterNode` is expected to fail.
