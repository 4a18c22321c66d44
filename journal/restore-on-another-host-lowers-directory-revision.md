# A restore that is repeated on another host can lower the directory's revision

**Found by** an independent tester (a model). Release 0.5.0 has it too, but its `alliance status` exited with 1.

**Symptom.** The restored coordinator's clock was two minutes ahead, and it was lost while the storage nodes still downloaded their
new archives. The restore was repeated on a host with a correct clock. 15 s after a suspension that followed `resume`, all three
storage nodes served the suspended reader, and refused a new one. `alliance status` exited with 0.

**Cause.** The storage nodes hold the first restore's directory, but no archive of it. The second restore therefore calls no
`SupersedeRestore`, and [that fix](repeated-restore-lowers-directory-revision.md) does not apply. `Tracker.installDirectory` ignores
its lower revisions.

**Fix.** Before it serves a member, the restored coordinator asks each storage node for its directory, and continues 65,536 above
a revision that is not below its own. The margin covers caches and readers that saw a few more revisions. Only a directory with a
trusted signature counts, so a stolen node cannot overflow the revision.

No answering storage node supplies the lost directory if its holders are waived, are caches, or run 0.5.0, or if it is unsigned. A
tracker that holds the directory of an unresumed restore therefore accepts a lower revision from the leader, if it belongs to a
restore that the tracker has not left before, and no other directory arrived during the call. Neither a delayed answer nor another
node's copy brings back a restore that the tracker has left.

**Cost.** A new call, `get-node-directory`, to each storage node during a restore. A node that fails it counts as silent.

**Rejected.** Accepting every answer of a leader: a coordinator of the replaced ledger can answer until it learns of the restore,
and would lift later suspensions.

**Still open.** Both cases need a lost directory that no answering storage node supplies.

- While it reaches no leader, a node can copy the lost directory from a waived node, unless it has left that restore since it
  started. It serves suspended members until a leader answers. A fix needs the IDs of the earlier restores in the signed directory.
- A reader that saved the lost directory ignores later tables and storage nodes. Its part of the directory has no `RestoreID`.

**Tests.** `TestRestoreContinuesAboveTheSignedDirectoryOfAStorageNode`, and `internal/transport/membership/restore_revision_test.go`.
`TestCopyOfAnUnknownLostRestoreLiftsNoSuspension` and `TestReaderFollowsALaterRestoreWithAnEarlierClock` script the open cases, and
are expected to fail.
