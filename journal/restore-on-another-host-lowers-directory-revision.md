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

**Cost.** A new call, `get-node-directory`, to each storage node during a restore. A node that fails it counts as silent.

**Rejected.** Letting the tracker accept a lower revision with another `RestoreID`: a delayed answer or another node's copy would
bring the lost directory back.

**Still open.** The clocks still decide if no answering storage node supplies the lost directory: its holders are silent and
waived, are caches, or run 0.5.0, or a coordinator of 0.5.0 left it unsigned. Such a node follows the ledger again once it restarts.

**Tests.** `TestRestoreContinuesAboveTheSignedDirectoryOfAStorageNode`. `TestTrackerFollowsALaterRestoreWithAnEarlierClock` scripts
the leader of the open case, and is expected to fail.
