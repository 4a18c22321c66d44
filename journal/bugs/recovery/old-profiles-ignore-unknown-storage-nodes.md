# Coordinators with old disks and profiles ignored the storage nodes that were added since

**Found by** a tester of 0.8.0's fixes (a model).

**Symptom.** The founding host returned with its disks and profiles from before the alliance grew. It acknowledged writes in a second
history, while the two added storage nodes ran, held the real ledger, and called it several times a second.

**Cause.** An epoch change probed only the nodes of the old log and profile, and the leader refused the others' polls unread.

**Fix.** A storage node without a leader announces itself to its coordinators. One that does not list it asks for its signed directory.
If that lists the node, and no later restore may have given it up, it proves an acknowledged addition that the ledger lacks. An epoch change
then probes the node, and copies its log, so no operator is needed. A leader stops. A node whose heartbeat a peer refuses also calls that
peer's coordinators, which may have been removed.

**Rejected.**

- Trusting the poll of any storage certificate. A node that was never added, or that a restore gave up, could stop the exchange, and
  cannot be removed.
- Comparing directory revisions. The second history reaches the same revision in time.

**Cost.** After a restart of most nodes of both tiers, the first epoch change waits until its coordinator has run for 2 s. Without a leader,
each storage node makes four small calls a second to each coordinator. One more route, `announce-storage-node`.

**Limit.** Suppose that no coordinator, storage node or member which knows of the later history delivers a message before the old voters acknowledge a write. Their files
and messages are then exactly those of a power cut just after the copies were made. There every voter is back with an intact disk, so the
exchange must serve, and a program cannot act differently on equal inputs. Only a wait for the operator after every power cut would avoid it.

**Remains.**

- Removed coordinators that only removed storage nodes follow get no call. Current nodes could call every former address for ever, but
  those hosts may belong to others by then. `TestRemovedHostWithOldProfilesAcknowledgesNothing` is expected to fail.
- A peer refuses a heartbeat only once its coordinators serve, so removed ones serve until that announcement arrives.
  `TestRemovedCoordinatorBeginsNoEpochBesideACurrentStorageNode` is expected to fail.
- Members send no evidence. A reader refuses the rollback by its checkpoint, but stops no leader. The limit does not cover that case.
  `TestReaderWithALaterCheckpointStopsARolledBackLeader` is expected to fail.

**Tests.** `TestRolledBackCoordinatorCopiesTheLogOfAnUnknownStorageNode`, `TestUnknownStorageNodeStopsASecondHistory`,
`TestStorageNodeStopsARemovedCoordinatorThatItsPeerFollows`, `TestAnnouncementWithoutEvidenceOfALossStopsNothing` and
`TestEpochChangeWaitsForAnnouncementsOnlyIfEveryVoterMayBeRolledBack`.
