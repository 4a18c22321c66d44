# A restore adopts a foreign archive if either pool log is empty

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Release 0.5.0 founded a trial and an alliance. The trial published nothing, and was restored once. After the upgrade,
one storage node started with [the trial's data](unidentified-data-stops-the-exchange.md). The advised restore did not wait: it
replaced the alliance's ledger and both intact archives with the trial's. The same happened if only the alliance's pool log was
empty; `resume` then succeeded, with the trial's members and versions (2 of 2 runs each). If both logs had entries, the restore
kept the ledger.

**Cause.** `rejectForeignArchives` skips a node without a first entry, even if the ledger has one. If the ledger has none, the
foreign node alone is the majority of the nodes that have one.

**Fix.** A restore also compares the time of event 1 of the audit trail, which every release records. The coordinator reads it from
the start of each archive. It neither adopts nor replaces an archive that differs from the ledger or, if the ledger has no such
event, from at least as many archives as agree with it. A later unsealed snapshot never replaces a sealed trail. A sealed trail that holds an
event from before the other's event 1 needs a majority, because a clock may have been set back. If event 1 begins a restore,
it counts only after a `resume` under the same pool ID, because it may have replaced an honest event.

**Rejected.** An empty pool log is no evidence, because an honest old disk has one. Event 0 is equal for equal addresses. A node with
the founding pool key signs its own checkpoints, so it would sign a foreign log too. A first attempt took an archive with an
unsealed start for unsealed at its end, and so refused honest archives after a sealed backup; `TestStoredBackupRestoresThePool` shows that.

**Cost.** A restore reads each archive up to its first event, and again whenever that archive's end changes. It also waits for an
honest node if a waiver has replaced a sealed trail by an unsealed one, and only some nodes have copied that.

**Limits.** The comparison reads no tile. Only the first pool log entries tell the alliances apart if both trails are sealed, if
either event 1 does not count, or if the newer trail is sealed and all its remaining events follow the other's event 1.

**Tests.** `TestRestoreDoesNotAdoptAForeignArchiveIfAPoolLogIsEmpty`, `TestRestoreWithoutALedgerOutvotesAForeignArchive`,
`TestUnsealedTrailConflictsOnlyWithAnOlderSealedTrail`, `TestGetTrailOrigin`.
