# After root's `restore` on an empty disk, the coordinator cannot start

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A coordinator ran as its own user, as under systemd. Root ran `alliance restore --force-quorum` with an empty `data`
directory. The coordinator then exited with "stop the coordinator that uses it" and "permission denied". It started if its own
user ran the restore, or if the database already existed.

**Cause.** `data/LOCK`, `data/replica` and the database's files do not get the owner of their directory.

**Fix.** When root's restore ends, with or without an error, `data` and every file and directory under it that root owns get the
owner of their parent directory, unless everyone may write that. The walk follows no symbolic link and skips files with several hard
links, so the coordinator's user cannot obtain a file elsewhere by linking it.

**Cost.** One `chown` and `fsync` for each new file. Root keeps the files if `data` itself is a symbolic link. It also keeps them
after a killed restore, until that is repeated.

**Tests.** `TestLedgerThatRootRestoresBelongsToTheOwnerOfTheProfile` and `TestInheritTreeOwnerChangesOnlyFilesOfRootInsideTheTree`.
They need root.
