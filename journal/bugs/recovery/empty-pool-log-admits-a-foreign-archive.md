# A restore adopts a foreign archive if either pool log is empty

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Release 0.5.0 founded a trial and an alliance. The trial published nothing, and was restored once. After the upgrade,
one storage node started with [the trial's data](unidentified-data-stops-the-exchange.md). The advised restore did not wait: it
replaced the alliance's ledger and both intact archives with the trial's. The same happened if only the alliance's pool log was
empty; `resume` then succeeded, with the trial's members and versions (2 of 2 runs each). If both logs had entries, the restore
kept the ledger.

**Cause.** `rejectForeignArchives` skips a node without a first entry, even if the ledger has one. If the ledger has none, the
foreign node alone is the majority of the nodes that have one.

**Fix.** Open.

**Tried and undone.** A restore compared the time of each archive's first audit event. That rejected honest archives
[after a clock correction](corrected-clock-rejects-honest-archives.md) and [with a sealed backup](sealed-backup-rejects-honest-archives.md),
and let [one stalled disk block `resume`](stalled-archive-blocks-resume.md). Those take only ordinary faults, so they are worse than this bug.

**Test.** `TestRestoreDoesNotAdoptAForeignArchiveIfAPoolLogIsEmpty` is expected to fail.
