# Removed storage nodes can confirm the coordinators' old disks

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Two of three storage nodes were replaced while they were down. Every coordinator later restarted with a current
profile, but a `data` directory from before the replacement. The third node was down, and both replacements ran throughout.
Once the removed nodes ran again, the leader served the old ledger under the same pool ID. An accepted release was lost,
version 9 held another batch, and both `storage-nodes.json` and `storage-memberships.json` listed the removed nodes
(2 of 2 runs). With the removed nodes stopped, no coordinator served the latest version.

**Cause.** `waitForConfirmation` counts only the storage nodes of the old ledger. Unlike
[a restore](removed-nodes-form-a-restore-quorum.md), it ignores the newer revision in `storage-memberships.json`, which
`recordMemberships` then overwrites. The replacements are not members of the old ledger.

**Fix.** Open.

**Test.** `TestRemovedStorageNodesConfirmNoOldDisk` is expected to fail.
