# `remove-node` stops publishing while two storage nodes are partitioned or full

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Two of five storage nodes were partitioned from the other three, but not from the coordinators. Publishes were
accepted. The removal of a healthy node was committed, and publishes then timed out (2 of 2 runs, and one of 0.5.0). A removal
cannot be taken back. The same happened if the two nodes had full disks, or if they were down and the leader could not
connect to the removed node (2 of 2 runs each). If they were only down, the removal was refused.

**Cause.** `checkRemainingMajority` counts each node that answers the leader, whatever its disk and its links. It also
treats a removed node that does not answer the leader as dead, although the other nodes write to it.

**Suggested fix.** Use `IsWritable` and `UnwritableNodes` of the nodes' statuses. Refuse if some node can write to a majority
before the change, and none can after it.

**Test.** `TestRemovalMustLeaveAConnectedWritableMajority`, an expected failure.
