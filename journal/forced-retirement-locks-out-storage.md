# `retire-keys --force` stops the exchange if the leader cannot connect to the storage nodes

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The leader of five coordinators could open no connection to a storage node. All other connections worked, and so did
publishes and reads, also after `rotate-keys`. `retire-keys --wait 5s --force` succeeded. Publishes and pinned reads then failed
until the fault was removed, a minute later (2 of 2 runs, and one of 0.5.0). Status advised starting the running storage nodes.

**Cause.** In its first rotation, a storage node proves its key only to a connection from the leader (`fetchNodeKeyDigest`).
The guide says so, but its example uses `--force`, which does not distinguish an offline reader from every storage node.
`isUnreachableLeader` transfers the leadership only if storage nodes call the other coordinators, which needs a valid certificate.

**Suggested fix.** Refuse even a forced retirement while the ledger lists no key for half of the storage nodes.

**Test.** `TestForcedRetirementKeepsStorageNodesThatTheLeaderCannotDial`, an expected failure.
