# After root's `restore` on an empty disk, the coordinator cannot start

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A coordinator ran as its own user, as under systemd. Root ran `alliance restore --force-quorum` with an empty `data`
directory. The coordinator then exited with "stop the coordinator that uses it" and "permission denied". It started if its own
user ran the restore, or if the database already existed.

**Cause.** `data/LOCK`, `data/replica` and the database's files do not get the owner of their directory.

**Fix.** None yet.

**Test.** `TestLedgerThatRootRestoresBelongsToTheOwnerOfTheProfile` is expected to fail.
