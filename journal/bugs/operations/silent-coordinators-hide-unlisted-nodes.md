# Silent coordinator hosts hide running storage nodes from a restore

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Two of three storage nodes were replaced while they were down. A coordinator was later restored from a copy of its
profile and data from before that. The removed nodes ran again, the third node had an empty disk, and the other coordinators'
hosts dropped all packets. Both replacements ran throughout, and could reach the restored coordinator. Even 90 s after its start,
`resume` succeeded under the same pool ID. A suspension and a join were lost (9 of 9 runs), and so was an accepted release
(3 of 3). If the lost hosts refused connections, the restore kept everything.

**Cause.** [The restore relied on a poll](../recovery/removed-nodes-form-a-restore-quorum.md) of an unlisted node, which kept calling a silent
host. The poll's timeout of 4 s precedes `attemptTimeout`, so `retryAtLeader` did not call `reportFailure`. A listed node learns
of the leader from `watch-leader`, but that refused an unlisted one.

**Fix.** A failover alone would take 4 s for each silent host, but a restore gives unlisted nodes only 1 to 2 s. So:

- A storage node's `watch-leader` carries its address. A coordinator that does not list the node fetches its signed directory,
  and names the leader, as it does to an anonymous caller. A node without a leader sends that call to every coordinator.
- `findLeader` repeats a failed call every 0.2 s while another coordinator is silent. It used to wait 2.5 s for that one.
- `retryAtLeader` also moves on after the caller's own timeout, if no leader has answered or been named for 2.5 s. Every call
  with a short timeout, such as `claim-panels` or a status check, had this mistake if `watch-leader` refused its caller.

**Cost.** One optional header, `Cirrus-Node-Address`. A client without a leader calls a stopped coordinator up to 5 times a second
while another is silent. Each `watch-leader` of an unlisted storage node causes one call back to it.

**Limits.** The node must know the restored coordinator's address, and run 0.6.0 or later.

**Tests.** `TestUnlistedStorageNodeFailsOverFromASilentCoordinator`, `TestUnlistedStorageNodeReportsItsMembershipWithoutAPoll`,
`TestLeaderSearchRepeatsARefusedPollWhileAnotherIsPending` and `TestShortCallsLeaveASilentCoordinatorWithoutWatchLeader`.
