# A restore made the name of a removed coordinator usable again

**Found by** the independent check of 0.5.0 (a model), area recovery.

**Symptom.** `add-node` accepted the name after `restore --backup`.

**Cause.** The removed names came only from the local disk, and backups had none.

**Fix.** Backups hold them, and a restore merges those of the backup and the archive.

**Cost.** An optional field in backups.

**Test.** `TestRestoreKeepsTheNamesOfRemovedCoordinators`.
