# `restore --backup` does not ask the storage nodes that its profile lists

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** All three storage nodes were replaced after the last backup, and the coordinators then lost their `data`
directories. The manual advises a backup after each change of nodes, but the current nodes ran, had archives, and were in
`storage-nodes.json`. `resume` named only the removed ones, and offered `--allow-new-pool-id`. That dropped an accepted
release, left no batch readable, and overwrote `storage-nodes.json` with the removed nodes. `restore --force-quorum` in place
of `--backup` kept everything. Afterwards it works only once that file is corrected.

**Cause.** `rollForward` asks `listArchiveHolders`, which reads only the restored ledger. `listFirstArchiveHolders` adds the
profile's nodes, but only for a coordinator without any ledger.

**Fix.** Open.

**Test.** `TestRestoreFromABackupAsksTheStorageNodesOfTheProfile` is expected to fail.
