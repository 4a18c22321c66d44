# One storage node with another alliance's data gets the ledger replaced

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An alliance was founded on the hosts of a trial. One of three storage nodes then started with its new profile and the
trial's `data` directory. The leader refused all requests, said that most coordinators' disks were old, and advised a restore.
That restore replayed the trial's archive, and the two intact nodes replaced their archives with it. Only then did `resume` refuse.
No coordinator or archive had the alliance's ledger any more. If the trial's log was the shorter one, the exchange stopped too, but
the restore kept its ledger.

**Cause.** A backup names its alliance, but an archive and a catalog did not. `continueArchive` and `loadNewestArchive` compared only
positions and checksums.

**Fix.** Each coordinator, storage node and cache writes the founding pool ID to `data/alliance`, and refuses another ID before it
opens its databases, shards or archive. The ID comes from the founding authority, so rotations and a new pool ID keep it. A marker
that is missing or corrupt is written again, unless the saved directory or the ledger has a foreign key history, foreign signatures,
or a cluster version from before this alliance's founding. That check opens a replica's database, but changes no key. A failed
write of the marker does not stop the node.

[Some data names no alliance](unidentified-data-stops-the-exchange.md), so a restore also compares the first pool log entry of each
catalog with the ledger's, or else with the majority's. It neither adopts nor replaces the archive of a node that differs. It skips
this under a new pool ID, where an honest catalog can differ.

**Cost.** One file in each data directory, and one more call to each storage node in every round of a restore.

**Tests.** `TestRestoreIgnoresTheArchiveOfAnotherAlliance`, `TestNodesRefuseForeignDataAndLeaveItUnchanged`,
`TestUnmarkedDataOpensOnlyInItsAlliance`, `TestRestoreDoesNotAdoptUnidentifiedForeignArchive`,
`TestRestoreOfUnidentifiedForeignLedgerReplacesNoArchive`, and `internal/transport/pki/data_directory_test.go`. The compatibility
tests gave a directory a new authority at each reopening, which is now refused; they keep the first.
