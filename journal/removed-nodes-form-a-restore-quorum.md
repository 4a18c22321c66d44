# Removed storage nodes can form the quorum of a restore

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** After a backup, two of three storage nodes were replaced while they were down. The coordinators and the third
node were then lost. The two removed nodes ran again, and their replacements started late. `storage-nodes.json` was current,
but `resume` named only the third node in its refusal. After `remove-node` of that one, `resume` kept the pool ID and lost
an accepted release, although the replacements ran by then. Version 9 then held another batch, and `storage-nodes.json`
listed the removed nodes. With the removed nodes stopped, nothing was lost.

**Cause.** `findProblems` ignored the silent nodes that only the profile lists, once a majority of the restored ledger's
nodes answered. Nothing showed whether the profile or the ledger was newer.

**Fix.** A coordinator saves its storage memberships with the directory's revision in `storage-memberships.json`, except
during a restore. While that revision exceeds the restored ledger's, at least half of each of these memberships must answer,
which includes a node of every majority. Otherwise `resume` names their silent nodes, and waiving them changes the pool ID.
An older profile adds no quorum.

**Failed attempt.** Requiring a majority of them blocked a restore with two of three nodes, after an unarchived `add-node`
of a node that never started. `TestRepeatedRestoreRepeatsOnlyTheDecisionsMadeDuringTheFirst` showed that.

**Cost.** One more file in a coordinator's profile, written at each change of the storage nodes.

**Limits.** A profile as old as the backup, or one without that file, cannot show that the backup's nodes were removed.
A removed node that answers at the address of a current node counts as that node.

**Tests.** `TestRemovedStorageNodesFormNoRestoreQuorum`, `TestWaiverOfTheProfilesNewerMembershipChangesThePoolID` and
`TestProfileOlderThanTheBackupKeepsThePoolID`.
`TestRemovedStorageNodesFormNoRestoreQuorumWithAProfileAsOldAsTheBackup` is expected to fail.
