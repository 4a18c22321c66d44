# `restore` keeps the pool ID although its backup proves a rollback

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** With every disk older than the backup, `restore` kept the pool ID. One version then had two contents, and a revoked key worked.

**Cause.** It asked whether the adopted log contained each node's, but never whether any node contained the backup.

**Fix.** A backup holds only acknowledged entries, so a tier in which no answer reaches it has no intact majority. The restore's record keeps
the fact that a loss was proven, so that a repeat without the backup or checkpoint does not return to the old ID.

**Cost.** None.

**Tests.** `TestBackupThatIsNewerThanTheDisksNeedsANewPool` and `TestRepeatedRestoreDoesNotForgetACheckpoint`.
