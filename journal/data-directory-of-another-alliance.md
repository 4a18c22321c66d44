# One storage node with another alliance's data gets the ledger replaced

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An alliance was founded on the hosts of a trial. One of three storage nodes then started with its new profile and the
trial's `data` directory. The leader refused all requests, said that most coordinators' disks were old, and advised a restore.
That restore replayed the trial's archive, and the two intact nodes replaced their archives with it. Only then did `resume` refuse.
No coordinator or archive had the alliance's ledger any more. If the trial's log was the shorter one, the exchange stopped too, but
the restore kept its ledger.

**Cause.** A backup names its alliance, but an archive and a catalog do not. `continueArchive` and `loadNewestArchive` compare only
positions and checksums.

**Fix.** None yet.

**Test.** `TestRestoreIgnoresTheArchiveOfAnotherAlliance` is expected to fail.
