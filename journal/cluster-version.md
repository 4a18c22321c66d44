# Replicas of different releases

## Problem

A rolling upgrade forked the ledger, and nothing noticed. One command had gained a field. Older replicas decoded
leniently, ignored it, and computed other thresholds; one release was then accepted on one replica and rejected on two,
under two signed roots, while every node was reported healthy. Rewording an event's text would have done the same,
because the text is hashed, and no test failed when that was tried.

## Prevention

| Option | Why not, or why |
|---|---|
| A changelog sentence that orders the upgrade | It was the only guard, and it is what failed. |
| Stop all coordinators to upgrade | No rolling upgrade, and an empty replica would still replay old commands with new code. |
| A flag in each changed command, set by the leader | Used once before. An old follower ignores the flag, which is the fork. |
| **A replicated cluster version, as in etcd** | Chosen. The leader raises it once every coordinator, learners included, reports support. |

Two choices make the gate hard to forget. A new field carries a `since` tag, and both the leader and `Apply` find set
fields by reflection, so no handler needs a check of its own. And the version is stored where release 0.3.0 already
looked for a format version: in the alliance record, and in the envelope of every later command. An old binary thus
refuses the disk, and stops at the next command even if it got its state by a copy and never saw the raise.

Text stays replicated. Storing codes and formatting on read would have changed every stored event for no gain once a
test compares bytes: it replays 1,050 commands that 0.3.0 applied, with their refusal codes and a digest of all pairs
after every 20. The real Raft logs in the three compatibility archives are replayed too.

## Detection

| Option | Outcome |
|---|---|
| Compare trail hashes in `alliance status` | Finds the fork after both roots are signed. |
| Put the leader's hash in each command | If the leader is the faulty one, the correct majority stops, and the leader has signed already. |
| Ask the peers over HTTP before each signature | Works, but adds calls to every read and cannot be simulated. |
| **Hashes on Raft messages; sign only what a majority computed** | Chosen. One more small message from each follower for each applied batch. |

An acknowledgement now waits until one more replica (two of five) has applied the command, not only stored it.

The hash is the trail hash, which also exposes a fork from before the upgrade, together with a sum of pair hashes for
the state outside the trail. A running hash of the writes would have saved a read of each new key. But it changes
when a release merges or reorders writes with the same effect, and would then stop correct replicas.

Wrong guess: the simulation was first made to require agreement of every member at the end. With a retained log of
one entry, a follower under continuous load copies the state forever and never runs Raft, which is an artifact of that
setting. It is required of every member that follows a leader.

## Check lists

A table stored its checks when it was added, so no release could add one. Replacing lists by name would need a
mapping in every pending panel, validator and audit. Append-only lists need none: older statistics are a prefix.
Counting a missing calibration as zero would have given a new check its floor as threshold, and rejected honest
batches. It passes everything until 2c + 1 sites have recalibrated.
