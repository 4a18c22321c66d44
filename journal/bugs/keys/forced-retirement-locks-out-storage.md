# `retire-keys --force` stops the exchange if the leader cannot connect to the storage nodes

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The leader of five coordinators could open no connection to a storage node. All other connections worked, and so did
publishes and reads, also after `rotate-keys`. `retire-keys --wait 5s --force` succeeded. Publishes and pinned reads then failed
until the fault was removed, a minute later (2 of 2 runs, and one of 0.5.0). Status advised starting the running storage nodes.

**Cause.** In its first rotation, a storage node proves its key only to a connection from the leader (`fetchNodeKeyDigest`).
The guide says so, but its example uses `--force`, which does not distinguish an offline reader from every storage node.
`isUnreachableLeader` transfers the leadership only if storage nodes call the other coordinators, which needs a valid certificate.

**Why it is open.** A forced retirement ends a thief's access, so nothing that a thief controls may refuse it. Three refusals
were considered, and none was implemented:

| Refuse while half of the storage nodes | Why not |
|---|---|
| have no key in the ledger | With half of the nodes dead, the stolen keys would stay valid. |
| call the leader, but cannot prove a key | Before the first proof, only the old authority vouches for a caller. Its thief can call in the name of each node that is down. |
| serve an old certificate at their addresses | A node trusts the old keys until it learns of the rotation, so a thief may be able to keep it from moving. |

A safe fix lets another coordinator fetch the node's key for the leader, which needs a new call between coordinators.
The lockout loses no data, and ends once the leader can connect to the nodes.

**Test.** `TestForcedRetirementKeepsStorageNodesThatTheLeaderCannotDial`, an expected failure.
