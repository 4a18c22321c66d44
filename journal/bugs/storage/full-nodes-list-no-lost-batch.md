# Full storage nodes stop listing lost batches

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A dead sole storage node was being removed, and its three replacements listed its seven batches in `lost_batches`.
Their disks then filled. The dead node ran for a few seconds without its segments, and stopped again. No batch was listed any
more (2 of 2 runs, for 48 s and 72 s), and `remove-node` waited without advice. `alliance status` still failed `reading` and named
the full disks.

The batches stayed listed if the node did not return. With one full node or none, the others listed them again after 30 s.

**Cause.** `monitorLostFiles` forgets a file after one inconclusive check. Only a failed assembly in a repair or a re-encoding
makes it a candidate again, and a node attempts neither while too few nodes are writable. A restart has the same effect.

**Suggested fix.** While no re-encoding is possible, make the outdated files with silent leaving holders candidates directly.

**Test.** `TestFullNodeListsABatchThatIsLostDuringAMigration`, an expected failure. It uses the restart.
