# One refused link stops a migration, and `remove-node` advises recalling intact batches

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Three storage nodes were added to a sole one. A firewall reset the connections from one added node to the old one.
The migration stopped with 12 to 16 files left (3 of 3 runs, and one of 0.5.0). `remove-node` of the old node then said that
batches had "too few intact shards", although it ran and the two other nodes reached it. After the advised recalls, it said
"can be shut down" (2 of 2 runs). With the old node erased, a pull of an earlier pinned version timed out.

The migration finished if the added node was stopped, or if the firewall dropped the packets.

**Cause.** `selectNode` counted the writable targets that a node reaches, but not the holders of the file. A node left its share
to the others only after a slow failure (`groupSizer.recordGroup`), and a refused connection fails at once. `isSilentAndLeaving`
then used only that node's heartbeats to report and skip the files.

**Fix.** Heartbeats carry `reachable_nodes`. During a migration, if the responsible node misses a holder, the node that reaches
the most holders moves the file too. A leaving node that another node reaches, or that still sends heartbeats, is not silent:
no file with a shard on it is reported as lost or skipped by a node that cannot ask it (`HasBrokenLink`).

Yielding after every fast failure was rejected: one lost file would make every node yield, which restores the original order.

**Cost.** One name per node in each heartbeat. Behind a broken link, two nodes may move the same file. The batches of a node
that has just died are reported up to 3 s later. Nodes of 0.5.0 report no `reachable_nodes`, and keep the old behavior.
A node without a link to any answering storage node, in either direction, still counts as silent, like a destroyed one.

**Tests.** `TestMigrationFinishesDespiteOneRefusedLink`, `TestLeavingNodeThatAnotherNodeReachesLosesNoFile`,
`TestLeavingNodeThatSendsHeartbeatsIsSilentOnlyAfterItStops`.
