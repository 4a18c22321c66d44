# Rebuild and growth at the speed of the link

## Problem

A rebuild had 16 files in progress, and waited for the slowest of each 64. A migration had two for each node while sites published, and
did each group's survey, transfers and commit in sequence. A file takes two round trips and a sync, 80 ms across 30 ms, so 1 Gbit/s needs 70
full-size files in progress, or 650 small ones. A fixed number that large would queue for a second on 100 Mbit/s.

**The limit** is the link of the empty or added node, which receives only its own shards. Each other node sends k ÷ (n − 1) of that.

## Options

| Option | Outcome |
|---|---|
| A protocol that carries many shards in one request | Not built. Single calls on `mux` reach 7,500 small files a second, and keep the hedges, the checks of lost files and 0.6.0's nodes. |
| A window that follows the files' own latency | Not built. One scan takes 50 times as long as a lab batch, so the latency would follow the mix of files and not the queue. |
| Pacing below a measured rate | Not built. Measuring the rate needs a queue now and then, and that would be the publishers' p99. |
| **A window that follows the delay of separate probes** | As in LEDBAT. A probe waits where a publish would: in both links and for both processors. |

The window counts bytes, from 512 KiB to 128 MiB. Every 50 ms, a node times a heartbeat to three peers, and to an added node. The target is 5 ms
plus a quarter of the median round trip. Queued uploads count as a missed target. The transfers use connections of their own.

Smaller changes, not measured alone: a helper no longer asks for the shard that it is computing, which cost a round trip for k of n files. The least
occupied helper gets the next file. Files go in the order of the disks. Only the replacement of a corrupt shard is read back. Three groups of a migration overlap.

## What went wrong

| Step | Adding a node: share of the link, in all; from 20 to 90% of the bytes |
|---|---|
| The window alone | 53%; 61% |
| An added node moves no files, so it downloads no k shards for a sixth of them | 58%; 74% |
| One target for near and distant nodes, and a smaller window tolerates more delay | 79%; 100% |

- **Windows that share a link did not converge.** The last node then finished alone, at half the rate, since it downloads k − 1 shards for each that it writes.
- **A queue that no probe passes** grew to 6.8 s in the simulation, when the window shrank only after a slow file had finished. It now holds at most
  the work of the last 1.5 s.
- **Vacating the missing slot** of a layout with one holder caused a panic, because `fetchShards` took no requests for no failures.

## Results

Three coordinators, five storage nodes on `tmpfs` in zones of 2, 2 and 1, and eight sites, on 14 contended cores. Each node has its own network namespace behind a router in user space, with
30 ms between zones and to the sites, an MTU of 9,000, BBR and a queue of 100 ms. Eight plain TCP streams measure the link in the same run. The pools have 6,000 files with shards of 140 kB, or 20,000 with 15 kB,
none of them a stripe. The same pools were used for tuning.

A share is the node's stored bytes a second over the link's rate: from the start of the process; and from 20 to 90% of the bytes. It includes the shards of new batches, about 3 points at 1,000 a minute
and 10 at 4,000, and the padding of small shards to 4 KiB, which is why it can exceed 100%. The p99 is that of acknowledgements, of 70 to 1,050 publishes, in the 6 s before and then during the change.
No publish was refused. Each row is one run, and the old build was stopped after 10 to 12 s.

| Files, link, batches a minute | Build | Rebuild | p99, s | Adding a node | p99, s |
|---|---|---|---|---|---|
| Full-size, 1 Gbit/s, 1,000 | `053f58e9` | 18%; 20% | 0.52, 0.50 | 22%; 23% | 0.52, 0.46 |
| | Window | 78%; 91% | 0.53, 0.59 | 79%; 100% | 0.51, 0.50 |
| | Final | **74%; 93%** | 0.56, 0.66 | **78%; 99%** | 0.56, 0.51 |
| | Final, again | 78%; 95% | 0.52, 0.56 | 85%; 100% | 0.52, 0.47 |
| The same at 4,000 | Final | 70%; 81% | 0.51, 0.63 | 66%; 72% | 0.51, 0.55 |
| Small, 200 Mbit/s, 1,000 | `053f58e9` | 11%; 12% | 0.35, 0.37 | 11%; 13% | 0.35, 0.33 |
| | Final | 101%; 112% | 0.39, 0.45 | 93%; 109% | 0.39, 0.39 |
| Small, 1 Gbit/s, 1,000 | Window | 46%; 93% | 0.36, 0.40 | | |
| Full-size, the router's limit of 571 MB/s, to a disk of 1 GB/s | Final | 31%; 68% | 0.54, 0.60 | | |
| Full-size, 1 Gbit/s, 1,000, four nodes at once | Final | | | **39%; 52%** | 0.53, 0.74 |

A year's 2.2 TB would take a node 5.3 hours at 1 Gbit/s.

## What stands in the way

- **The start.** An empty node first copies the catalog, at about 10,000 layouts a second, and the window takes 2 s to open. That is a fifth of most runs here, and half of the two that last 5 s.
- **Processor time** limits faster links: 0.4 ms for a small file at the empty node, in a flat profile with 40% in Pebble. No run was limited by a disk.
- **Adding four nodes to five.** They then move files too, so a quarter of what their links carry is not their own shards.
- **A node whose uploads queue** repairs only files without a write quorum, and migrates at the smallest window.
