# Overload on one machine, where the disk sets the ceiling

## Problem

At twice the ceiling, the accepted p99 was about 2 s and quiet sites were refused. `faults_at_load` refused 12%.

Figures for every 2 s showed one cause. The machine's disk writes 600 to 760 MB/s until it has taken 7 to 12 GB, sometimes more, and then 260 to 420 MB/s. Permits then kept
shard writes at their target of 250 ms. That queue is in the device, where each of the ledger's three steps waits behind it for 180 to 320 ms.

## Changes

1. **A saturated disk gets the short target** (50 ms) of contended processors. The signal is a group of shards that takes 3 to 6 times as long as the quickest recent one, and
   holds 0.5 to 1.5 MiB or more. A slow sync, or another process's writes, fail one of the two conditions. The signal ends when the queue does, so it cannot idle the disk.
2. **A site declares its rate times the root of requests over permits,** up to 1.41 times. At twice the ceiling the busiest quiet site offers three quarters of the fair share, and the
   rate meter's noise reached the threshold of refusals. Sites that ask for twice what they get now reach it first, and their first refusal is not retried.

## Results

32 processors, `sustained_labs` on seed 977: 4 s at 28,000 a minute, and then the overload. The figures are of its last 10 or 12 s, on the slowed disk.

| | Offered | Accepted a minute | p50; p99, ms | Refused, of the quieter half |
|---|---|---|---|---|
| Before (`65e3817b`) | 80,000 | 29,900 | 1,060; 1,816 | 138 |
| Both changes | 80,000 | 29,400 | 672; 1,111 | 51 |
| Both changes, two runs | 66,000 | 30,900; 30,900 | 651; 988 and 630; 965 | 0; 0 |
| Half the thresholds, and a target of 30 ms, two runs | 66,000 | 28,600; 30,800 | 444; 792 and 429; 1,172 | 1; 2 |

The tighter variant also accepted up to a fifth less while the disk was still fast (700 to 880 a second against 790 to 945), so it was not kept. At 80,000, which is 2.7 times the ceiling,
the busiest quiet sites offer more than their share. **The start of an overload misses 1 s:** nothing is refused for 2 s, and the first phase had a p99 of 1.1 to 1.6 s.

Three runs in turn against 0.7.0 (`bbd05ddf`), on seed 60713 at 62,000 a minute. Neither refused a quiet site. The disk slowed at another time in each run, so the rates do not compare well.

| | 4 to 22 s: accepted a minute | p99, ms | 22 to 32 s: accepted a minute | p99, ms |
|---|---|---|---|---|
| 0.7.0 | 42,400; 45,100; 47,600 | 1,695; 1,989; 1,414 | 32,800; 49,900; 34,300 | 1,838; 702; 1,566 |
| `9949b238` | 49,800; 29,900; 42,100 | 1,378; 959; 1,491 | 30,600; 26,200; 46,400 | 994; 1,027; 930 |

The disk was fast again for the last phase of 0.7.0's second run, and for most of the new build's third. The new build's second run waited longest for the host's processors.
On the slowed disk it wrote up to a tenth less than 0.7.0, which may be a cost of the shorter queue.

The second change alone, in the simulation: 2.6 times the capacity refused 55 to 61 quiet batches where it was 165 to 168, and twice the capacity with 1,000 sites 151 for about 310.
There, a timeout of 75 ms in the site's queue for 150, and keeping it between the refusals of a site just above its share, changed the p99 by under 5%. Neither was kept.

## `faults_at_load` is bound by the disk

| One run each | Refused | Accepted p99, s |
|---|---|---|
| Before; the machine's first run | 18.9% | 2.9 |
| Both changes | 7.7% | 1.7 |
| No re-encoding or redundant repair under load, without the first change; with it | 15.9%; 17.8% | 2.7; 2.4 |
| Both changes, **with the data on tmpfs** | 0.0% | 0.68 |
| The same, as the machine's first run | 17.2% | 1.4 |

The load needs 420 MB/s without a fault. With two of five nodes down, each batch must be on all three others, which is 730 MB/s. That makes about 20 GB in 40 s with the ledger.
The runs in which the disk slowed by 24 s got about 16 GB, and the share refused follows the time of that slowdown. No admission can close the gap, and the wide code already stores the
least that survives two losses. Deferring repair gained nothing, because it yields to queued uploads already.

A virtual machine's first run took a quarter more CPU time for each batch, with every thread waiting longer for the host. First use of its memory is the probable cause.
