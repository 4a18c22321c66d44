# Redundancy: erasure coding, repair and garbage collection

Partly superseded: its membership changes, by [storage-growth](storage-growth.md).

## Problem

An acknowledged batch must survive any minority of storage nodes, also when it was written while a
minority was down, and no operator should be needed afterwards.

## Erasure coding against replication

Both were built; majority replication is `2703031`. Five nodes, 0.5 MB files, 16 clients, three
alternating runs, CPU milliseconds over all processes:

| | Stored bytes, 5 / 15 nodes | Write | Uncached read | One slow node |
|---|---|---|---|---|
| **Reed-Solomon, 2 of 5** | **2.5× / 2.1×** | 12.7, 12.0, 10.8 | 3.28, 2.68, 2.98 | Delays no write |
| Three full copies | 3× / 8× | 11.6, 10.7, 11.6 | 2.76, 2.66, 2.34 | Delays 60% of writes until it is detected |

Coding writes fewer bytes, yet costs no less CPU time: five syncs
and four requests outweigh the saving, and replication reads are a tenth cheaper. The arithmetic
itself is invisible in a profile. Coding was kept for the disk space, which grows forever, and for the
tail latency. Three data shards of five (1.67×) would need all five nodes for every acknowledgement.

## Choosing the data shard count

A write needs k + f durable shards, so k must shrink when nodes are down. A timeout on each write was
rejected: under overload every write is slow, and answering with five full copies would double the
load. Heartbeats decide instead, every 200 ms with a 1 s timeout, and report a full or stalled disk
too. A write fails as soon as the remaining nodes cannot complete its quorum, and is repeated with a
smaller k under a new attempt ID. A wrong suspicion costs space for a moment, never durability.

## Repair without a repair coordinator

The ledger numbers every layout. Each node copies that sequence and checks that it has the shards
assigned to it. A missed write, an old disk and an empty disk are then one case, and repair needs no
ledger entry, because the rebuilt shard must match the committed digest. Hinted handoff would cover
only the first case, and comparing Merkle trees between nodes does not apply, since no two nodes hold
the same bytes. The price is a pass over the catalog after each start.

## Garbage collection without clocks

Deleting unregistered shards after a grace period loses data if the uploader pauses for longer and
then registers. So a node asks the ledger to abort the attempt, and the ledger never commits an aborted
one. The delay of 20 s only avoids needless aborts; the tests run with 1 s. The cost is one small
ledger record for each abandoned attempt.

## Membership

A change starts an epoch, the ledger refuses layouts of earlier epochs, and the ordinary re-encoding
moves the files. Old layouts are a prefix of the sequence and the ledger counts them, so it ends the
migration itself. Every file is rewritten, even to replace one node. Moving one shard would be five
times cheaper, and that is what starting an empty machine under the old name does.
