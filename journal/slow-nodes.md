# Slow is a failure too

## Problem

Raft replaces only a leader that is silent. One whose syncs took 400 ms kept leading: the median verdict rose from 0.04 s to
3 s, the default view could not be read after a recall, and `alliance status` called that node healthy and blamed the
five storage nodes. A stalled disk was better, because it caused an election within 3 s. Likewise, a leader that only the
sites could not reach kept leading.

Three earlier rules (storage nodes' calls, handshakes, clocks) were methods of the server with two loops. All five rules are
now in `coordinator/handover`, as functions of one observation, and one table tests them in simulated time.

## Measuring a disk

| Option | Outcome |
|---|---|
| Time the Raft log's syncs | Not built. An idle follower has no sample, the leader's batches are larger than a follower's, and storage nodes need other code. |
| Time commits at the leader | Not built. It cannot tell a slow disk from an overload, which would then rotate the leadership. |
| **Every node syncs one block each second** | Chosen. All nodes measure the same thing, on the disk of their data. |

The figure is the median of nine samples, so a compaction does not move it. A sync that has not returned counts from 5 s on.
The probe does not see a fault of one file, or of reads alone.

A node is slow at 100 ms and four times the median of the others. The ratio keeps the leadership in place if all disks are
slow, as on shared storage. A slow node still counts as healthy for `--nodes-only`, because it is no reason to stop a rollout.

| Leader's sync takes 400 ms, 500 batches a minute | Before | After (one run, 20 to 65 s after the fault) |
|---|---|---|
| Median verdict | 3 s | 0.02 s |
| Pull of the default view after a recall | Fails after 30 s | Succeeds in under 1 s |
| Status | Blames the storage nodes | `coordinator-1 is slow: its disk takes 415 ms` |

## Sites that cannot reach the leader

The design was: transfer if, in three checks, more sites called only followers than called the leader. It has two holes.

- An idle site calls the leader only every 30 s, and a new leader has seen none of them. One lying site that calls a follower
  would outnumber the honest ones in most windows of 5 s, and move the leadership for ever. The denominator is therefore every site
  that called *any* coordinator in 40 s.
- One call to a follower stays in a window for several checks. A site now counts for 3 s, and a transfer takes five checks.

The price is that a quiet alliance needs up to 30 s more, until most sites have tried to call.

The rules could also fight: a slow leader hands over to an unreachable one, which hands back. A coordinator that gave up
for being unreachable therefore replaces no slow leader for ten minutes.

## Clocks

With one or two coordinators there was no majority against a wrong leader. Up to seven storage nodes now vote too. Keeping the
coordinators' own majority as a second rule would let two wrong coordinators and five right storage nodes pass the leadership
back and forth, so there is one vote. A leader in the minority that has no successor issues no certificate.
