# A ledger snapshot timed out on records that were already sealed

**Found by** a developer (a model), in `scale_2000` on 40 machines. Six storage nodes logged `the ledger archive cannot be compacted: context canceled`, and
the leader that six snapshots were interrupted. Meanwhile its machine was 5% idle, commits took 0.6 s, and the rate fell from 140,000 to 113,000 a minute.

**Cause.** A seal deleted each record by itself. Until a compaction, a scan reads every such record's block and yields nothing, so the stream
was silent for its timeout of 10 s. 87% of the snapshots' CPU time was in Pebble's `Iterator.Next`. [Faster sealing](../../ledger-background-work.md) had made
the deleted ranges longer. An archive that needs a snapshot to catch up takes the same route.

**Fix.** A seal deletes each run of 16 or more adjacent records as one range, which a scan skips unread. States and their hashes are unchanged.

A replica's store took 500,000 pairs of records of 1,200 and 300 bytes, deleted them in tiles of 512, and was scanned seven times. Two alternating runs on four cores:

| Deletion | CPU s in all | Scans, s | Longest scan, s |
|---|---|---|---|
| Each record | 11.4, 10.9 | 1.78, 1.58 | 0.61, 0.44 |
| The range, and each record too | 10.7, 10.5 | 0.52, 0.48 | 0.11, 0.11 |
| **The range** | 9.1, 9.1 | 0.38, 0.42 | 0.08, 0.08 |

A reviewer (a model) found that the first version would delete live keys if a command set a scanned key again, which none does. Such a key now ends its run
(`TestRunCoversOnlyKeysThatStayDeleted`).

**Not built:** taking the snapshot from an idle follower. Nothing would compare that follower's state with the acknowledged hash before it replaces an archive.

**Tests.** `TestAdjacentDeletionsAreWrittenAsRuns` and `TestRunIsDeletedAsOneRange`. The store in memory deletes whole ranges too, so
`TestSealingChangesNoOutcomeAndNoAnswer` fails if a run spans a retained record. No test shows the timeout itself.
