# Recovering a coordinator whose disk may be old

## Problem

Raft assumes that a synced write is never forgotten. A restored or replaced disk breaks that, and the
node cannot know. In the prototypes, etcd's Raft panicked and HashiCorp's lost an
acknowledged write.

## Options

Prototype figures: schedules with a panic or a safety violation, on 3 and 5 nodes.

| Restart rule | 3 nodes | 5 nodes |
|---|---|---|
| None | 200 / 200 | 200 / 200 |
| Suppress the panic | 74 / 200 | 48 / 200 |
| Poll a majority that includes the node itself | 88 / 200 | 18 / 200 |
| Poll a majority of active peers, or all | 0 / 5,100 | 3 / 5,100 |
| Barrier, or poll all peers | 0 / 20,000 | 0 / 20,000 |

Replacing the member by hand (etcd) or running a recovery command (TigerBeetle) needs an operator who
knows that the disk is old. We took the last row. Its price is that every voter must return once a
majority has restarted together.

## What the recipe missed

The prototype had no compaction, membership changes or snapshots. Working through the proof also
showed two holes that its 40,000 schedules had not hit. Each now has a script that fails without the
fix; 1,000 random schedules find neither.

1. **One poll round is not a snapshot.** A acknowledges an entry and loses its disk. It polls B, which
   lacks the entry. B then receives it, the leader commits with A's old acknowledgement, loses its own
   disk, and answers the poll. No reply shows the entry, though only two of five disks were lost. Now
   the poll needs two rounds in which every voter has the same start nonce.
2. **A vote outlives both parties.** A's vote for C is delayed, both lose their disks, and C campaigns
   for the same term again while A votes for another node: two leaders. A vote now names the nonce of
   the candidate that asked.

A third is by argument only, with no test: a removed member is not polled, but may hold the node's
forgotten vote. The poll therefore lists the removed members, and its receivers stop voting for them.

## Wrong guesses

- We first ignored every message from a member that a peer reported as removed. That deadlocked 3 of
  1,000 schedules: the nodes that had not applied the removal still needed that member's reply or
  vote. Now only its vote requests are ignored until the removal is applied.
- The fix let a removed member finish recovery, and 1 of 6,000 schedules then started Raft on an empty
  log. The evidence of its removal must come from the log that it copies.
- We assumed that Pebble either refuses a corrupt database or opens a prefix of its updates. A damaged
  manifest can read as a truncated one, which drops old tables and keeps the newest writes. Such a
  replica would have current metadata and an incomplete ledger. The storage index met this first; both
  now use `pebblekv.Continuity`.

## Snapshots

Recovery and a lagging follower use one mechanism: the receiver pulls chunks from a snapshot of the
source. The library's snapshot message only triggers it. Sending a lagging follower through the whole
recovery would have been simpler, but with one of three nodes dead no barrier can commit without it.

Chunks go under a second key prefix, and one synced write switches prefixes. Ingesting table files
should copy faster than the measured 39 MiB/s, but the simulation could not run that code. We did not
build it.

## Full and corrupt disks

Pebble ends the process when a log write fails. A restart needs recovery, so a full disk on a majority
would then require every member. Retrying the write makes the node merely paused. With the leader's file
size limit set to zero, a publish took 1.6 s, and the node served in the quorum again once the limit
was lifted.

After corruption the process executes itself again. Reopening in place would let a request pass its
read barrier on the old database and then read the new, empty one.
