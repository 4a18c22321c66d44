# Packed stripes

## Problem

A file survives any minority only with shards on a majority, so every node works for every batch. Storage nodes cost a lab batch 21.7, 37.3 and
50.0 ms in 0.6.0 with 5, 15 and 31 nodes. The target was 21 ms with 15 nodes, and 1.4 times the cost of 5 with 31.

CPU ms a batch before stripes, from the nodes' profiles. One run each of 12 s at 10,000 a minute, on 14 cores of a busy machine; 31 nodes
saturated them. So short a run includes each node's start: its handshakes, and its Huffman codes for each generator.

| Job | 5 nodes | 15 | 31 |
|---|---|---|---|
| Inspection, Parquet, SHA-256, the upload | 11.0 | 11.0 | 11.4 |
| Shards: coding, sending, receiving, writing, presence check | 3.6 | 6.7 | 11.7 |
| Reading and dispatching calls, mostly shards | 2.1 | 4.5 | 8.0 |
| Following the ledger: archive, catalog, checkpoints, pool index, fit plans, Pebble's threads | 3.1 | 8.0 | 7.1 |
| Scheduler and garbage collector | 1.6 | 3.9 | 5.4 |
| Compression and handshakes, which grow only while nodes start | 1.6 | 3.0 | 4.8 |
| Panels, heartbeats, the rest | 2.1 | 2.8 | 4.7 |
| **Total** | **25.1** | **40.0** | **53.0** |

Shards and their calls are half of the growth. A shard costs about 0.5 ms whatever its size, mostly because each wakes two cold cores.

## Design

A node spaces its writes by 6 ms for each storage node, up to 200 ms, with a burst of nine. The batches of one interval form a stripe. The
whole exchange thus makes about 170 writes a second, plus those that are full, and almost no batch waits below a third of that rate.

- **A stripe is a file** with a random digest, whose layout lists its batches. The shard store, repair, scrub, moves and garbage collection did not change.
- **The first registration that succeeds commits the layout.** A later one needs that same attempt, in the current epoch and not abandoned, or its batch
  is written again. A stripe without any registration is aborted like any attempt. Rejected and recalled batches keep their bytes, as they do unpacked.
  A block holds each layout once.
- **Only catalogs index packed files,** so the ledger has one key for each stripe in place of one for each batch. The index is a set: a hedged upload can be in
  two stripes, and catalogs that skip different replaced layouts would disagree on "the latest".
- **A read** takes the data shards of its range, or any k if one fails. It checks the batch's SHA-256, since the shard digests would pass for a neighbour too.
  Shards stop at 512 KiB, which bounds that read to about 1 MB. With a data shard's node down, it takes the whole stripe.
  A stripe's size follows the writable nodes. It first followed the membership, so with 5 of 15 nodes down, shards could pass the 1 MiB of the shared connections.
- **A batch that is never registered stays in its stripe,** outside any quota. A site could store without limit by sending one manifest many times. Each node
  therefore packs a site's batches only while their waste is under an eighth of what that site has registered there. One burst for each start of a node escapes that.
- **A restore unpacks.** Backups hold batches, and lack the unregistered ones, so a stripe cannot be coded again. Each batch gets its own layout, and the last
  registered one names the stripe as replaced. For that, the ledger keeps a bit mask for each stripe that has an unregistered file.
- **A lost stripe** reports each batch that is stored nowhere else. It is given up without the operator only once all of those are recalled.

## Options

One run for each size, on 32 quiet cores at 20,000 a minute. The parameters changed every 7 s, so that the options share one cluster; `6b2c3687` has that switch
and the aligned variant. Cells are storage CPU ms a batch, and the median latency in ms. Equal phases differ by up to 10%.

| Option | 5 nodes | 15 | 31 |
|---|---|---|---|
| 0.6.0, in its own run | 21.7; 105 | 37.3; 146 | 50.0; 302 |
| No stripes | 20.0; 97 | 38.7; 194 | 52.9; 377 |
| **6 ms for each node** | 18.6; 106 | 29.7; 134 | 44.6; 258 |
| About twice that interval | | 27.0; 295 | 41.9; 429 |
| All nodes start their stripes on a grid of 30 or 50 ms, so that a receiver wakes once for several | | 33.7; 191 | 49.4; 362 |
| On a grid of the whole interval | 18.5; 106 | 30.3; 182 | 48.8; 377 |
| 20 ms between a disk's syncs, and 1 s between an index's | | 29.6; 180 | Followed a stall |

| Not built | Why |
|---|---|
| One stripe in flight for each node, without an interval | A write takes 30 ms, in which a node of 15 gets 0.7 batches at this rate. |
| Several shards in one request, with a layout for each batch | It needs the same wait, and leaves a layout, an index record and three checks on every node. |
| Forwarding batches to a few packing nodes | It would reach the row of twice the interval, 3 ms less, without its wait. But it sends a quarter more bytes, and a busy node of a real cluster fills stripes by itself. |
| A location record for each batch in the layout log | Every search for outdated layouts would scan them. |
| A tombstone for a restored stripe | The same, and each migration would move it. |

## Result

32 AMD EPYC processors without AVX-512, and one disk. `ceiling_labs` with `site_zipf` 0.3 and seed 977, at 20,000 a minute for 14 s, of which the cells
have the last 7. Three runs, in turn with 0.6.0 on 15 nodes; its other two figures are the single runs above. The first pair lost much time to the host.
Main includes the other speed work of 0.7.0; the options above show the gain of stripes alone. No run had a violation.

| Nodes | 0.6.0, storage CPU ms a batch | Main | Median latency, ms: 0.6.0; main |
|---|---|---|---|
| 5 | 21.7 | 17.0, 17.7, 17.3 | 105; 95, 98, 94 |
| 15 | 39.5, 36.5, 36.5 | 33.6, 28.4, 28.0 | 847, 140, 263; 495, 138, 133 |
| 31 | 50.0 | 46.1, 38.1, 39.1 | 302; 654, 223, 216 |
| 15, at 1,200 a minute, with the idle cost | 230, 145, 148 | 133, 87, 92 | 130, 43, 44; 71, 45, 46 |

**Both targets are missed:** 15 nodes cost 28 ms, and 31 cost 2.2 to 2.3 times as much as 5, or 2.7 in the first run. A stored file held 1.8 batches. Stripes add about 30 ms to the
write with 15 nodes and 70 with 31, and the ledger's steps get that back on one machine.

**Wrong guess: that shards were the growth.** Twice the interval, with twice the batches in a stripe, saves only 3 ms more. In the profiles of the options' runs,
31 nodes spent 23.7 ms more than 5. Of that:

| Growth | ms | Paid for each |
|---|---|---|
| Catalog, archive, checkpoints, pool index, fit plans, Pebble's threads | 7.9 | Node and poll, and node and batch |
| Scheduler, garbage collector, reading and dispatching calls | 5.8 | Wake-up of a cold process |
| Shards | 4.4 | Node and stripe |
| Parquet and compression | 2.4 | Start: probably the page faults of a filling file cache, and each generator's codes |
| Scrub, heartbeats, panels, the rest | 3.2 | Node and second, mostly |

The [ledger's polls](follower-relays.md) have since become rarer, a leaf is decoded once in place of three times (0.6 ms of 31 nodes in the profile), and the shard
index syncs once a second. Those gains were not measured alone.

What stands in the way is that 31 processes on one machine each get 11 uploads a second, and pay their polls, syncs and wake-ups for so few. A node of a busy
cluster gets five to ten times as many, and fills a stripe within its interval. Separate machines were not measured. The ledger's syncs still share a disk's queue
with the shards.

## Checks

`storage_faults`, `disk_faults` and `node_faults` are too slow to form stripes, so they ran on a build in which every stripe waits 0.7 s. They stored
833, 1,319 and 779 accepted batches, and the other files, as 568, 892 and 662 files, without a violation. The unchanged build ran 7 nodes at
12,000 batches of 4,000 rows a minute, while three nodes were paused and killed, disks were corrupted, rolled back and wiped, and all nodes were killed. It accepted all
8,400 batches, in 5,823 files, without a violation.

Thirteen bugs were planted one at a time, such as a read at the wrong offset, a late batch that joins a re-encoded stripe, a stripe that is replaced while a batch
needs it, and one recall that gives up its neighbours. The tests caught twelve. They missed a read that requests k shards, and now catch that too.
The first tests formed stripes with a timer, and failed on a busy machine; they now hold a stripe open.
