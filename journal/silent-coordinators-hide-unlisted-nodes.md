# Silent coordinator hosts hide running storage nodes from a restore

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Two of three storage nodes were replaced while they were down. A coordinator was later restored from a copy of its
profile and data from before that. The removed nodes ran again, the third node had an empty disk, and the other coordinators'
hosts dropped all packets. Both replacements ran throughout, and could reach the restored coordinator. Even 90 s after its start,
`resume` succeeded under the same pool ID. A suspension and a join were lost (9 of 9 runs), and so was an accepted release
(3 of 3). If the lost hosts refused connections, the restore kept everything.

**Cause.** [The restore relies on a poll](removed-nodes-form-a-restore-quorum.md) of an unlisted node, which keeps calling a silent
host. The poll's timeout of 4 s precedes `attemptTimeout`, so `retryAtLeader` does not call `reportFailure`. A listed node learns
of the leader from `watch-leader`, but that refuses an unlisted one.

**Fix.** None yet.

**Test.** `TestUnlistedStorageNodeFailsOverFromASilentCoordinator` is expected to fail. It covers the failover alone.
