# Removed storage nodes can form the quorum of a restore

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** After a backup, two of three storage nodes were replaced while they were down. The coordinators and the third
node were then lost. The two removed nodes ran again, and their replacements started late. `storage-nodes.json` was current,
but `resume` named only the third node in its refusal. After `remove-node` of that one, `resume` kept the pool ID and lost
an accepted release, although the replacements ran by then. Version 9 then held another batch, and `storage-nodes.json`
listed the removed nodes. With the removed nodes stopped, nothing was lost.

**Cause.** `findProblems` ignores the silent nodes that only the profile lists, once a majority of the restored ledger's
nodes answer. It does so even if the profile lists none of the nodes that answer.

**Fix.** Open.

**Test.** `TestRemovedStorageNodesFormNoRestoreQuorum` is expected to fail.
