# A failed read of a backup was called damage

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** After an interrupted download, `verify-backup` called a pack's files missing. Every problem, even of
`restore-files` with another alliance's backup, ended with the advice to delete packs.

**Cause.** Errors of the store and of the content took one path.

**Fix.** A failure of the store says so, and advises a repeat. Only `verify-backup` advises a deletion, and only of the
packs that it has read to their end and found damaged.

**Cost.** A pack on a bad sector is reported as unreadable in each run, and is not named as damaged.

**Test.** `TestFailedReadOfABackupIsNoDamage`.
