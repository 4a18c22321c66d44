# `remove-node` stops publishing while two storage nodes are partitioned or full

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Two of five storage nodes were partitioned from the other three, but not from the coordinators. Publishes were
accepted. The removal of a healthy node was committed, and publishes then timed out (2 of 2 runs, and one of 0.5.0). A removal
cannot be taken back. The same happened if the two nodes had full disks, or if they were down and the leader could not
connect to the removed node (2 of 2 runs each). If they were only down, the removal was refused.

**Cause.** `checkRemainingMajority` counts each node that answers the leader, whatever its disk and its links. It also
treats a removed node that does not answer the leader as dead, although the other nodes write to it.

**Fix.** The leader now uses `IsWritable` and `UnwritableNodes` of the nodes' statuses. It refuses if the removed node is
in some node's write quorum, and no remaining node would have one. A dead or full node is in no quorum, and a cluster that
cannot write has none, so those removals stay possible. So does that of a stolen node: once it is stopped or cut off, or a
replacement runs. If any quorum would break, a second report decides, 2 s after the request.

**Failed attempt.** Repeating only a refusal admitted the removal just after a partitioned node's restart, when none of its
heartbeats had failed yet.

**Cost.** One more status call to each node per removal. One that breaks a quorum takes 2 s. No ledger rule changes.

**Not covered.** The check is skipped before `resume`, when the nodes may report on another membership than the ledger's.
It has no evidence if the leader reaches none of the nodes that have a quorum, or if all of them lag.

**Tests.** `TestRemovalMustLeaveAConnectedWritableMajority` failed in all three cases without the fix.
`TestThirdDeadNodeIsRemovableBeforeItsHeartbeatFails` and `TestWritableNodeIsReplaceableWhileTwoNodesAreFull` guard
against wrong refusals.
