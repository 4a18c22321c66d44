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

A profile as old as the backup still lost data, so a restore now uses [every source](removed-nodes-confirm-old-disks.md) of a
newer membership, and first gives unlisted nodes 1 s to call. If one becomes known only after the replay, `resume` refuses, and
saves it for the next restore on that host.

**Failed attempt.** Requiring a majority of them blocked a restore with two of three nodes, after an unarchived `add-node`
of a node that never started. `TestRepeatedRestoreRepeatsOnlyTheDecisionsMadeDuringTheFirst` showed that.

**Cost.** One more file in a coordinator's profile, written at each change of the storage nodes and after each restore. The
replay starts 1 s later. A silent host makes that 2 s, and delays each call of `resume` by up to 2 s.

**Limits.** If no host that runs before `resume` knows of the replacement, nothing distinguishes the restore from one just after
the backup. A removed node that answers at the address of a current node counts as that node.

**Tests.** `TestRemovedStorageNodesFormNoRestoreQuorum`, `TestWaiverOfTheProfilesNewerMembershipChangesThePoolID`,
`TestProfileOlderThanTheBackupKeepsThePoolID`, `TestProfileOfAnotherCoordinatorBlocksResumeUntilAnotherRestore` and
`TestRemovedStorageNodesFormNoRestoreQuorumWithAProfileAsOldAsTheBackup`. The last one first stopped the coordinator before any
archive held the join, which no restore can recover. It now waits for the replacement's archive.
It also accepts a second restore, so `TestRestoreGivesUnlistedStorageNodesASecondToCall` covers the wait of 1 s.
`TestRemovedNodeAtTheAddressOfItsReplacementFormsNoRestoreQuorum` is expected to fail: the restore serves a suspended member. With
one storage node, `resume` still refused.
