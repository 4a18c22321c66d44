# A restore that is repeated on another host can lower the directory's revision

**Found by** an independent tester (a model). Not fixed. Release 0.5.0 has it too, but its `alliance status` exited with 1.

**Symptom.** The restored coordinator's clock was two minutes ahead, and it was lost while the storage nodes still downloaded their
new archives. The restore was repeated on a host with a correct clock. 15 s after a suspension that followed `resume`, all three
storage nodes served the suspended reader, and refused a new one. `alliance status` exited with 0.

**Cause.** The storage nodes hold the first restore's directory, but no archive of it. The second restore therefore calls no
`SupersedeRestore`, and [that fix](repeated-restore-lowers-directory-revision.md) does not apply. `Tracker.installDirectory` ignores
its lower revisions.

**Possible fix.** Ask each storage node for its directory's revision during the restore, and continue above the highest.

**Test.** `TestTrackerFollowsALaterRestoreWithAnEarlierClock` is expected to fail. It scripts the leader, so a fix in the
coordinator needs another test.
