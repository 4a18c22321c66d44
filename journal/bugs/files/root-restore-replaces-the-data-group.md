# Root's restore replaces the group of an existing data directory

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An administrator's account owned the profile directory. Root owned `data`, with the coordinator's group and mode 2770.
Root's `alliance restore` gave `data` the administrator's user and group, and the coordinator then exited with "permission denied"
(2 of 2 runs). It started if its own user ran the restore.

**Cause.** A regression of [the fix for root's restore](root-restore-locks-ledger.md). `InheritTreeOwner` changes every entry that
root owns, although the recovery guide says that only new files change.

**Fix.** An entry keeps its group, unless that is root's.

**Test.** `TestRestoreByRootKeepsTheGroupOfAnExistingDataDirectory`.
