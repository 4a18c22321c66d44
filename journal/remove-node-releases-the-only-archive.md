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

**Still open.** A removal that ends below cluster version 4 does not wait. Its ledger rule must replay unchanged, and `confirm-archives`
cannot replace the wait: a leader of 0.5.0 lacks the call, and a storage node of 0.5.0 reports no sync. A weaker check of each node's
status was not tried. Keep the disk until `alliance status` succeeds.

**Tests.** `TestRemoveNodeWaitsUntilARemainingNodeHasAnArchive`, `TestFinishRemovalNeedsTheDrainOfItsStorageEpoch`,
`TestDeadStorageNodeIsRemovableWithoutARemainingMajority`. `TestRestoreFromABackupAsksTheStorageNodesOfTheProfile` passes
144 of 144 runs, 36 at a time, without the wait.
The second fix has `TestRemoveNodeFailsIfTheRemainingNodesStallAfterTheyCatchUp` and
`TestRemoveNodeFailsForAnUnreachableNodeWhileMostArchivesLag`. `TestRemoveNodeBelowClusterVersion4KeepsTheOnlyArchive` is expected to fail.
