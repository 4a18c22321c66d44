# Old coordinator disks served and signed a fork

**Found by** the independent check of 0.5.0 (a model), area recovery.

**Symptom.** While no storage node ran, coordinators with old disks acknowledged commands and signed second roots for
three versions.

**Cause.** The leader served until a storage node reported a loss.

**Fix.** A leader is confirmed if a majority of the voters were, or once a majority of the storage nodes have shown
that its log contains their archives. Followers inherit that from the leader, so an ordinary failover needs no storage
node. An unconfirmed coordinator serves and commits nothing, and extends no archive. A new alliance is exempt, and so
is a ledger of cluster version 1, whose storage nodes may keep no archive.

**Cost.** After a majority of the coordinators restart at once, the exchange waits for a majority of the storage nodes,
and then [for 1 s more](removed-nodes-confirm-old-disks.md). Replication messages have one more optional field.

**Test.** `TestOldDisksServeNothingBeforeTheStorageNodesAnswer`, `TestRestoreSchedules`.
