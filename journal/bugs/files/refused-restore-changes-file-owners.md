# A refused restore gives root's unrelated files to another user

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Root ran `alliance restore` with a `--dir` that belonged to a user, and held no profile. The command refused it, but
gave its subdirectory `data` to that user, who could then read a file of mode 0600 that had been root's (2 of 2 runs).

**Cause.** A regression of [the fix for root's restore](root-restore-locks-ledger.md). `RestoreLedger` defers `InheritTreeOwner`
before `Open` checks that the directory is a coordinator's profile.

**Fix.** Owners change only in a directory that holds a coordinator's profile.

**Test.** `TestRestoreOfADirectoryWithoutAProfileChangesNoOwner`.
