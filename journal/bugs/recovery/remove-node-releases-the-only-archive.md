# `remove-node` succeeds while the removed node has the only archive

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A sole storage node had archived 400 releases and a lowered cap since the last backup. Its replacement downloaded from the
coordinators at 0.5 Mbit/s per connection. `remove-node` said "can be shut down" while the replacement was still copying its first
snapshot. The old node was erased, and the coordinators then lost their disks. The restore needed a new pool ID, the pool fell from
version 407 to 8, and the cap rose again (2 of 2 runs). A run with 1,200 releases at 2 Mbit/s did the same.

Nothing was lost if the operator waited for `alliance status`, as the guide's example does, or in one run that replaced three nodes.

**Cause.** The drain covers only shards. `waitForArchive` ignores a node that has never polled with an archive, so the removed node
alone ends [the wait after the drain](end-of-drain-not-archived.md). For the same reason,
`TestRestoreFromABackupAsksTheStorageNodesOfTheProfile` failed in 11 of 72 runs without a wait that hid this.

**Fix.** From cluster version 4, the last layout does not end a migration that removes a node. The leader commits `finish-removal`
once the polls of a majority of the remaining nodes show the end of the drain in a synced archive and in the catalog, and those
archives then reach the leader's applied index within 2 s. Older commands replay unchanged. So that dead nodes stay removable, it
also commits after 5 s in which no drained node answers, some remaining node does, and each lagging one is silent or unwritable.

A first attempt waited only for the end of the drain. It missed the commands that the drained node alone archived during a slow snapshot.

**Cost.** One more command, and about one poll (2 s) more for each removal. A removal waits for a replacement that has not started,
even in an empty pool. That of a running node waits while most remaining nodes cannot write their archives or catalogs.

**Second fix.** `remove-node` still succeeded if most remaining nodes stalled just after they had caught up, because the leader stops
waiting for an archive 3 s after its last poll. It also did while most of them were silent and the drained node was only unreachable,
which the leader cannot tell from dead. Both showed with four storage nodes and `SIGSTOP` (one run each, without a restore).

`remove-node` and its repeat now end with `confirm-archives`. That succeeds once at least half of the remaining nodes, and so one of
every majority, have synced every earlier command. Otherwise the command exits 1 after 30 s, names the nodes, and says to keep the disk.
The ledger has removed the node by then, so a repeat succeeds once enough of the others run or are removed too. The cost is one
more call, and that exit status for a dead node while most remaining nodes are down.

**Third fix.** Below cluster version 4, `remove-node` confirmed nothing. With a replacement that could not write its archive, it succeeded
under a leader of 0.5.0 or 0.6.0, with a replacement of either release (4 of 4 runs). The ledger rule must replay unchanged, so the node
still leaves with the end of the drain. The command then calls `confirm-archives` at the leader's address, because a retry could reach a
follower of 0.5.0, which lacks the route. The leader counts the written commands of a node of 0.5.0, which reports no sync. If the leader
lacks the route and the removed node was running, at least half of the remaining nodes must run 0.6.0 and report full redundancy.

Otherwise the command exits 1 after 30 s and says to keep the disk. The node has left by then, so the upgrade can go on. The ledger does not
keep its name, so the message names `alliance status` instead of a repeat. Under a leader of 0.5.0, the removal of a running node always
exits 1 while most remaining nodes run 0.5.0. Below version 4, the removal of a dead node takes up to 4 s longer.

**Still open.** Under a leader of 0.5.0, the removal of a node that does not answer the operator checks no archive. Only coordinators may
read an archive's position, the status of a node of 0.5.0 ignores a lagging archive, and no node reports full redundancy while it has
files to re-encode. The check would thus fail for dead nodes that an upgrade has to remove. For a running node under that leader, the
status shows only that a poll of the last 6 s needed no snapshot. The operator's program of 0.5.0 checks nothing. In these cases, keep the
disk until every node is upgraded and `alliance status` succeeds. A node of 0.5.0 may also sync a confirmed command about 3 s later.

**Tests.** `TestRemoveNodeWaitsUntilARemainingNodeHasAnArchive`, `TestFinishRemovalNeedsTheDrainOfItsStorageEpoch`,
`TestDeadStorageNodeIsRemovableWithoutARemainingMajority`. `TestRestoreFromABackupAsksTheStorageNodesOfTheProfile` passes
144 of 144 runs, 36 at a time, without the wait.
The second fix has `TestRemoveNodeFailsIfTheRemainingNodesStallAfterTheyCatchUp` and
`TestRemoveNodeFailsForAnUnreachableNodeWhileMostArchivesLag`.
The third has `TestRemoveNodeBelowClusterVersion4KeepsTheOnlyArchive`, `TestRemoveNodeBelowClusterVersion4AcceptsTheArchiveOfAnOldRelease`,
`TestRemoveNodeBelowClusterVersion4RejectsAnArchiveWhoseSyncFails` and `TestRemovalUnderAnOldLeaderUsesTheStorageStatuses`.
`TestRemovalOfASilentNodeUnderAnOldLeaderKeepsTheOnlyArchive` is expected to fail.
