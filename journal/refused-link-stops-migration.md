# One refused link stops a migration, and `remove-node` advises recalling intact batches

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Three storage nodes were added to a sole one. A firewall reset the connections from one added node to the old one.
The migration stopped with 12 to 16 files left (3 of 3 runs, and one of 0.5.0). `remove-node` of the old node then said that
batches had "too few intact shards", although it ran and the two other nodes reached it. After the advised recalls, it said
"can be shut down" (2 of 2 runs). With the old node erased, a pull of an earlier pinned version timed out.

The migration finished if the added node was stopped, or if the firewall dropped the packets.

**Cause.** `selectNode` counts the writable targets that a node reaches, but not the holders of the file. A node leaves its share
to the others only after a slow failure (`groupSizer.recordGroup`), and a refused connection fails at once. `isSilentAndLeaving`
then uses only that node's heartbeats to report and skip the files.

**Suggested fix.** Also yield the share after a fast failure to reach a holder. Count a leaving node as silent only if no
answering node reaches it.

**Test.** `TestMigrationFinishesDespiteOneRefusedLink`, an expected failure. It covers only the stopped migration.
