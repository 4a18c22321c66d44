# `restore --backup` did not ask the storage nodes that its profile lists

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** All three storage nodes were replaced after the last backup, and the coordinators then lost their `data`
directories. The manual advises a backup after each change of nodes, but the current nodes ran, had archives, and were in
`storage-nodes.json`. `resume` named only the removed ones, and offered `--allow-new-pool-id`. That dropped an accepted
release, left no batch readable, and overwrote `storage-nodes.json` with the removed nodes. `restore --force-quorum` in place
of `--backup` kept everything. Afterwards it works only once that file is corrected.

**Cause.** `rollForward` asked only the nodes of the restored ledger. `listFirstArchiveHolders` added the profile's nodes,
but only for a coordinator without any ledger.

**Fix.** Every restore also asks the profile's nodes, for an archive and for a running leader. The profile may be older
than the ledger, so a node that only the profile lists counts toward no majority. If it is silent, `resume` names it: in
its refusal while no majority of the ledger's nodes has answered, and otherwise in its report.
[A later fix](removed-nodes-form-a-restore-quorum.md) counts the nodes of a profile that is known to be newer.

**Cost.** A silent host in an old profile delays each round of calls by up to one poll timeout. A removed node at such an
address is trusted until its certificate is retired or expires, as it is by a restore without a ledger. If the profile is
as old as the backup, nothing lists the current nodes; add their addresses to `storage-nodes.json`.

**Tests.** `TestRestoreFromABackupAsksTheStorageNodesOfTheProfile` and
`TestSilentNodeOfTheProfileBlocksARestoreOnlyWithoutAnArchiveQuorum`.
