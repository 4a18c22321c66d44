# Three data shards of five

## Problem

A lab batch compresses to 0.43 MB, and two data shards of five store 1.08 MB of it. One disk gave 720 MB/s, so one machine
could not pass 40,000 batches a minute ([time table](time-table.md)). The device counted 1.09 MB a batch, so padding, the
index, the ledger and the archives together add about 1%. Only the code can save bytes.

## Options

| Option | Outcome |
|---|---|
| Raise the normal k | Not built. The ledger counts the layouts below it, so the replicas' states would differ, and every stored file would be rewritten. |
| The wide k = n − f for every batch | Built, as a rate of 1 byte a second. `node_faults` had no violation, because its runner waits for the scrub between faults. Without that wait, one corrupt shard beside two lost disks loses a batch, which k = 2 survives. |
| **The wide k while each disk takes over 32 MiB/s** | Kept. The alliance's real peak is an eighteenth of that, so it keeps its spare shard and waits for no slowest node. It also saves no space. |
| Fall back only after the hedge of 250 ms | Not built. A node that is 100 ms slower would delay every write, and a paused one some writes in every 2 s. |
| **Fall back while one node's shard latency is an outlier** | Kept. The estimate includes a node's silence, so a pause narrows the code after about 50 ms. |

Both codes count as fully redundant. An outage of one node thus leaves files of the normal size, with one shard to repair, and rewrites
nothing. With two of five down, k is 1 as before, and those files are re-encoded with [spare capacity](credits.md#failures).
The replacement of a node moves one shard of a wide file. Tiles and models never get the wide code.

`alliance status` does not know whether wide files exist, so it now reports that some files may be unreadable when only two of
five nodes answer.

## Results

On 32 quiet processors at 45,000 offered a minute, three runs each in turn, the disk took 0.74, 0.78 and 0.78 MB for each
accepted batch, against 1.26, 1.25 and 1.23. Both count bytes of batches that were not yet accepted at the end, and the
first also has [credits](credits.md). Stored bytes for each byte of a batch fell from 1.73 to 1.17.

Faults at 12,000 a minute, where the two codes alternate. Cells are p50 and p99 in ms, over 8 s that hold the fault. Each is one
run on a machine that other work overloaded, so differences under a factor of two mean nothing.

| Fault | Normal code | Wide code and credits, three runs of successive builds |
|---|---|---|
| None | 224; 493 | 197; 346, then 199; 469, then 110; 179 |
| One node 100 ms slower | 186; 364 | 201; 435, then 163; 369, then 124; 246 |
| One node paused | 192; 422 | 214; 504, then 287; 679, then 146; 454 |
| Two nodes killed | 594; 1,167 | Refusals in the first two, which [credits](credits.md#failures) caused, then 236; 609 |

## Narrowing

Since 0.8.0, a wide file is [rewritten in the normal code](bugs/storage/wide-batch-never-regains-spare-shard.md) once the load has
passed. The wide code thus saves bandwidth at a peak, and saves space only on disks that are over three quarters full.

## Syncs

The ledger's syncs wait behind shard writes only where both share a device. Separating them was not tried. Credits bound the
shards in progress, and a registration then took 74 to 82 ms in overload, against 466 to 1,500.
