# Late nodes near the capacity

## Problem

On 40 machines, two lost storage nodes of 15 cut the rate by a quarter, and uploads waited a second for permits beside idle processors
([time table](time-table.md#what-stands-in-the-way-now-in-order)). The suspects were the permits' latency target and a refit.

## Method

`aa493fcf` alternates settings every 10 s within one run, and logs the limits and each step of a shard write; `f2128353` removes it. All runs were on the same 40
machines, on seed 9161, without final reads. Other guests took 1 to 17% of the median storage machine's time and **up to 72% of the worst one's,** and that changed
from one interval to the next. Differences under a fifth therefore mean nothing. A run's first interval is its worst whatever the setting, and is left out.

## Cause

`scale_1000` at 100,000 a minute:

| | No node down | Two down, 55 to 65 s | 65 to 75 s |
|---|---|---|---|
| Mean k | 8.0 | **4.0** | **3.4** |
| Shards written, MB/s | 1,320 | 2,700 | 2,300 |
| A write; its majority; a node's own disk, ms | 62; 25; 8 | 277; 103; 14 | 329; 130; 14 |
| A shard to the slowest node, ms | 46 | 1,150 | 2,370 |
| Run-queue ratio, where 3 counts as contention | 0.5 | 0.6 | 1.1 |

Two lost nodes should give k = 6, with a quorum of all 13 survivors. The slowest was then late, so k fell to 5, and every shard grew by a fifth. **The late node still got
its shards,** which it now had even less hope of taking: its queue grew to 8 s. The extra bytes made the next node late. The tunnel carried about 300 MB/s each way at a node.

## Options

Two nodes down throughout, 110,000 offered a minute. Each figure is one interval, in thousands accepted a minute.

| Option | Accepted | Mean k |
|---|---|---|
| As before | 71, 87, 77; in another run 70, 84 | 3.5 to 4.1 |
| A storing target of 750 ms in place of 250 | 66, 81 | 3.1 to 3.3 |
| The same, and a ledger target of 850 ms | 72 | 3.5 |
| A node is late only after 5 s | 49; with the longer target 51 | 4.7; 5.2 |
| One spare node in every quorum while nodes are down | 67, 63; with the longer target 71 | 2.3 to 3.3 |
| Stripes of twice the size | 83 | 3.8 |
| Late only at 1.5 to 3 times the majority's mean latency, with later hedges | 88, 94, 87, 101; without the later hedges 83 | 2.8 to 4.3 |
| The same, and no shard for a late node with two unacknowledged | 117, 106; in a third run 101, 105 | 4.3 to 5.1 |
| **Only the latter** | 108, 105 in that third run | 4.8 to 5.6 |

At 125,000 offered, skipping alone accepted 105 and 129, or 115, 131 and 116 if one unacknowledged shard sufficed. The relative rule added nothing: 94, 119, 119 and 110.
Whole runs at 110,000 that skipped throughout accepted 105,100 and 103,400 a minute, and refused 1.9 and 2.8%.

**Chosen: skipping alone** (`7bd95833`). It is the smallest change, and a file is as safe as before, because the quorum never counted on the late node. That node repairs the shard later, as after an outage.
A hedge now also starts if a skipped node has caught up, and a failed write with k = 1 is repeated if it skipped a node.

## Wrong guesses

- **That the latency target idles the nodes.** A longer one only lengthened the queues. The idle processors were waiting for the network.
- **That permits take a refit for contention.** The run-queue ratio stayed under 1.6 during refits. The experiment also gave a fit one processor of eight while uploads queued. In alternating
  intervals of a refit, no upload waited with or without that (shard writes of 143 and 162 ms, against 115 and 282), so it was removed. It was not tried with a region down, where the final run
  later showed a refit on saturated processors.
- **That `584f75e1` was a regression.** On the same machines, `scale_1000` at 100,000 accepted 86,800 a minute at `c23537c9` and refused 10.5%. `fc88f1c8`, which includes
  `584f75e1`, accepted 91,200 and refused 6.2%. That is one run each. The median storage machine lost 3 to 14% in the first, and 2 to 7% in the second.

## A region without its storage nodes

With 80 ms between regions, 60,000 offered and the five storage nodes beside the leader down, commits rose from 0.3 s to 7 s and **stayed there for 50 s,** at 2,000 a minute and with idle
coordinators. They came in bursts 3 s apart. By the code, an archive's poll of the leader uses the lane of small calls unless the last response was large. That lane passes 128 KiB in a round
trip, or 1.6 MB/s, and the ledger writes about 4. So a burst takes seconds to copy, during which the next one collects. The poll now has its own connection with a window of 4 MiB (`b53dbd4d`).

**The evidence is weak.** In one run with the change, commits stayed at 0.3 s for 30 s without those five nodes, but slow storage machines held the rate to 34,000 to 43,000. The collapse was seen once, and not when the
leader's whole region failed. A failover took 2.2 s before and after.

Not changed: the permits' targets follow the median round trip, in which a node that was never reached counts as zero. A node that starts while a region is down thus keeps the target of one site.
Since 0.8.0 such a node counts as the farthest one measured (`TestUnreachedPeersDoNotShortenTheRoundTrip`; the gain was not timed).

## Left

A fifth of the writes still hedge while two nodes are down and others are slow, because a node that has caught up rejoins the quorum and falls behind again.
