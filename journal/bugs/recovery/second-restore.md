# A second restore lost everything since the first

**Found by** the independent check of 0.5.0 (a model), area recovery.

**Symptom.** Commands that were acknowledged 10 s before a second loss were missing after it.

**Cause.** After a restore, each archive needs a new snapshot, and `resume` did not wait for that.

**Fix.** `resume` waits until a majority of the storage nodes, or all that answer, have an archive of the new epoch.

The wait then showed that a snapshot never arrived over a link below 100 kB/s: one read of a whole 1 MiB frame had to
finish within the stall timeout of 10 s. A stream is now read 32 KiB at a time (`TestSlowStreamDoesNotTimeOut`).

**Cost.** `resume` takes as long as one snapshot of the ledger.

**Test.** `TestResumeWaitsForTheArchivesOfTheNewEpoch`.
