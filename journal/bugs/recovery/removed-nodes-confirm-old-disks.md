# Removed storage nodes can confirm the coordinators' old disks

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Two of three storage nodes were replaced while they were down. Every coordinator later restarted with a current
profile, but a `data` directory from before the replacement. The third node was down, and both replacements ran throughout.
Once the removed nodes ran again, the leader served the old ledger under the same pool ID. An accepted release was lost,
version 9 held another batch, and both `storage-nodes.json` and `storage-memberships.json` listed the removed nodes
(2 of 2 runs). With the removed nodes stopped, no coordinator served the latest version.

**Cause.** `waitForConfirmation` counted only the storage nodes of the old ledger. Unlike
[a restore](removed-nodes-form-a-restore-quorum.md), it ignored the newer revision in `storage-memberships.json`, which
`recordMemberships` then overwrote. The polls of the replacements were refused unread, because the old ledger does not list them.

**Fix.** `newer_memberships.go` takes the newest storage memberships from four sources:

- the coordinator's `storage-memberships.json`;
- the other coordinators, through `get-replica-report`;
- the signed directories of the listed storage nodes;
- the signed directory of a node that polls with a valid certificate, and that the ledger neither lists nor has removed.
  Its poll carries its address. A certificate alone proves nothing, because `add-node` issues it before the command commits.

While these are newer than the ledger, a confirmation also needs at least half of each. An unlisted node of them whose archive
is ahead stops the leader, also after a confirmation. An older revision replaces the file only after another restore, and a
restore continues above the newest known revision, so that waived nodes block no restart.

**Cost.** After a majority of the coordinators restart, the exchange always waits 1 s for objections, and 2 s if a coordinator's
host is silent. `poll-archive`, `get-replica-report` and the file each have one more optional field.

**Limits.**

- If every coordinator's profile is as old as its disk, the removed nodes know no newer directory, and no current node calls in
  that second, the old ledger is served. No rule can prevent that: every running host then has the files and messages of an
  ordinary restart just before the replacement, which must succeed.
- A current node that calls later stops that leader only until the fork reaches the node's directory revision, and only if no
  restore lies between them.
- If half of the newer membership confirms an old ledger, the file records no change until that ledger reaches its revision.
- A node of 0.5.0 sends no address and reports no membership. The directory of an unfinished restore is not used.

**Tests.** `TestRemovedStorageNodesConfirmNoOldDisk`, `TestProfileOfAnotherCoordinatorBlocksAConfirmation`,
`TestUnlistedStorageNodeReportsOldDisks`, `TestUnlistedStorageNodeNeedsASignedDirectory`,
`TestWaivedMembershipBlocksNoRestartOrRestore` and `TestLostAddNodeBlocksNoRestartOrRestore`.
`TestRemovedStorageNodesConfirmNoOldDiskWithEquallyOldProfiles` shows the first limit, and is expected to fail.
