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

## Copies and readers

**Symptom.** Both cases need a lost directory that no answering storage node supplies. Without a leader, nodes copied it from a
node that returned, and served suspended members. A reader that had saved it ignored later tables and storage nodes.

**Fix.** Directories of two restores are *unordered* if the higher revision is unresumed (`Directory.IsUnorderedWith`).

- A tracker keeps its directory against an unordered copy, and saves the copy's members with it. Until a leader answers, it also
  refuses the members that the copy suspends or revokes, and the nodes that a copy with a higher revision lacks. A tracker that
  holds an unresumed directory asks for lower revisions too, so the holder of the lost directory learns of later suspensions.
- `get-reader-directory` includes `restore_id` and `is_restoring`. After an unordered answer, a reader uses the tables of both
  directories, and asks the leader. Only an answer that a leader confirmed lowers its revision, in the state file too.
- A reader whose directory is unresumed or has no `restore_id` also uses the tables of a current answer, and of the answer for a
  pinned version, whatever their revision.

**Cost.** Only from an alliance's second restore on, a node that reaches no leader copies no new member, table or storage node of
the restore before `resume`. Either directory can make it refuse a member as unavailable. A node without a leader downloads whole
directories on each attempt while it holds an unresumed or unordered one. The saved directory has a new optional field. A reader
without a resumed directory can list a table that the restore lost, if a stale node answers.

**Rejected.** Ignoring the copy: it may be the newer one, and hold a suspension. Installing it and keeping the suspensions: it
would hide later members, tables and revisions.

**Still open.** Nodes and readers of 0.5.0 compare only revisions. They also drop `is_restoring`, so a lost directory that
they saved or sent still outranks later ones after an upgrade. Cluster version 4 refuses such a copy, whose signature is invalid.
A current reader that got it from a node of 0.5.0 lists later tables, but ignores later storage nodes.

**Tests.** `TestRestoreContinuesAboveTheSignedDirectoryOfAStorageNode`, `internal/transport/membership/restore_revision_test.go`
and `client/directory_test.go`. `TestReaderReplacesALostDirectoryWithoutARestoreID` scripts the open case, and is expected to fail.
