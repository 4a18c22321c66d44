# A repeated restore can lower the directory's revision

**Found by** an independent tester (a model). Release 0.5.0 passes, because it discards the newer archive.

**Symptom.** The restored coordinator's clock was an hour ahead, or two minutes. A removed storage node returned with a newer
archive, and the second restore had a correct clock. After `resume`, the storage nodes served a newly suspended reader and a newly
revoked key, and refused a new member, until they restarted. `alliance status` reported them as healthy.

**Cause.** `BeginRestore` raises the revision to the time in milliseconds. The archive lacks the revision of the restore that it
replaces, so only the clocks order the two. `Tracker.installDirectory` ignores the lower revisions, which grow by one for each change.

**Fix.** `SupersedeRestore` continues above the replaced state's revision.

A restore that sees neither the earlier one's disk nor its archive
[asks the storage nodes](restore-on-another-host-lowers-directory-revision.md).

**Test.** `TestRepeatedRestoreRaisesTheRevisionAfterAClockCorrection`.
