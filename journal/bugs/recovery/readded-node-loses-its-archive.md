# A restore of 0.5.0 overwrites the archive of a node that is added again

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Only `storage-4`, which was added after the backup, held a lowered cap. 0.5.0 replayed the restore, and every node was
upgraded. The operator repeated `add-node` for `storage-4`, and started it with its disk 8 s before `resume`. That kept the pool ID, and
the cap rose from 3 to 10 without a report (2 of 2 runs). Without the `add-node`, `resume` named `storage-4` and refused.
If 0.6.0 had replayed the restore, `resume` asked for another restore, which kept the pool ID and the cap.

**Cause.** [`recordUncomparedNode`](late-report-counts-a-lost-archive.md) asks only unlisted nodes. For a listed one, `isAheadOfRestore`
needs the `replication.Base`, which 0.5.0 does not store. The leader therefore replaces the archive with a snapshot.

**Fix.** None yet. Without a base or a waiver, the leader could refuse the poll of a node that was added during the restore and has an
archive of an earlier epoch, and record it as uncompared. The archive must stay unchanged, so that a later leader records it too.

**Test.** `TestRestoreOfRelease050KeepsTheArchiveOfAReaddedNode` is expected to fail. It emulates the missing base with a waiver.
