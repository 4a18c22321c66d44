# A second restore from one backup skipped every catalog

**Found by** a tester (a model) of [catalog recovery](../../catalog-recovery.md), before its release.

**Symptom.** After a restore had served, a second loss and a restore from the same backup gave up every version after the backup.

**Cause.** The recovery skipped any catalog of another lineage, although this one continued the backup.

**Fix.** It follows a later lineage that started at or after the end of the staged state, if the root matches. The latest pool comes
first, because it has served. The new lineage exceeds those of the catalogs.

**Test.** `TestLaterRestoresFromOneBackupRecoverTheCatalogsOfTheNewPools`.
