# A repeated `restore` ignores a newer backup

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** After a restore from an outdated backup, a repeat with the newest one exited 0 and kept the outdated ledger.

**Cause.** The first restore's lineage outranked every source, and a backup of another lineage was never compared.

**Fix.** An unused restore ranks by the log that it adopted, so a repeat reconsiders every source. Once it has served, a repeat with
`--allow-new-pool-id` refuses a backup that the pool lacks. The first attempt refused without that flag too, which broke
`TestArchivesOfANewPoolOutrankALongerBackupOfTheEarlierOne`: a restore that must keep the ID could not adopt that backup anyway.

**Cost.** None.

**Tests.** `TestRepeatedRestoreAdoptsTheNewestBackup`, `TestRepeatedRestoreKeepsThePoolIDIfTheDisksHaveReturned` and
`TestRestoreThatHasServedDoesNotIgnoreANewerBackup`.
