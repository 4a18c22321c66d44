# Where the time goes

`cirrus-bench run` writes these tables ([method](../docs/reference/workloads.md#the-time-table)). The build is `40984b6b`,
before any speed work of 0.7.0.

## One machine

32 virtual AMD EPYC processors without AVX-512, and one disk. `sustained_labs` on seed 977, three runs of each build in turn,
12 s at each rate with 300 readers, and 10 s at 45,000 without. No run had a violation. Cells list the runs in order.

| Offered a minute | Build | Accepted a minute | Refused | p50; p99, ms | CPU ms a batch | Disk MB/s; busy |
|---|---|---|---|---|---|---|
| 24,000 | 0.6.0 | 22,385, 23,725, 23,815 | 274, 0, 0 | 199, 192, 131; infinite, 1,148, 561 | 52.5, 47.5, 45.5 | 389 to 444; 44 to 58% |
| 24,000 | Main | 23,790, 23,770, 23,770 | 0 | 102, 110, 104; 587, 732, 431 | 44.7, 46.0, 45.9 | 430; 48 to 54% |
| 50,000 | 0.6.0 | 18,480, 24,010, 20,825 | 42 to 53% | Infinite, 2,599, 3,781; infinite | 52.9, 51.0, 47.0 | 428 to 573; 66 to 79% |
| 50,000 | Main | 24,055, 32,725, 22,260 | 24 to 42% | 3,276, 1,698, 4,642; infinite | 47.4, 43.9, 50.2 | 559, 682, 531; 76, 53, 77% |
| 45,000, no readers | 0.6.0 | 33,270, 34,116, 37,776 | 11 to 19% | 983 to 1,060; infinite | 45.1, 43.5, 41.6 | 640 to 710; 49 to 62% |
| 45,000, no readers | Main | 36,390, 38,754, 34,416 | 8 to 17% | 644 to 1,096; infinite | 43.1, 39.4, 45.6 | 668 to 720; 41 to 54% |

At 24,000, main's batch costs storage nodes 24 ms, sites 14 and coordinators 7.8, and writes 1.09 MB. Readers add 7.8 ms and
the runner 1.3, against 14 for both in 0.6.0, although each reader now syncs its own profile. Both builds idle at 1.0 core.

**The limit** is about 51,000 a minute, and the disk sets it: 1.09 MB a batch at the 920 MB/s that was measured on such a machine
earlier. These runs never passed 720 MB/s, which is 40,000. The processors allow 113,000: 15 ms a batch for the kernels,
hashes, signatures and TLS alone (microbenchmarks of 0.6.0), on the 28.3 cores that the readers leave. So 50,000 batches
need at least 59 s, and took 92 to 135 s at the accepted rates.

Delay of each step in ms, as the mean and then for the slowest 1%, in the run with the median p99 or rate:

| Step | At 24,000 | At 50,000 |
|---|---|---|
| Request, queue at the site | 2; 4 | 47; 120 |
| Sampling | 9; 15 | 14; 18 |
| Dispatch, admission, upload | 5; 30 | 30; 24 |
| Ledger check | 6; 18 | 19; 21 |
| Encoding, and the inspection beyond the writes | 3; 35 | 11; 16 |
| Shard writes | 18; 71 | 186; 142 |
| Registration | **36**; 136 | **797; 5,788** |
| Panel | 5; 22 | 29; 28 |
| Verdict commit | **33**; 97 | **512**; 798 |
| Visibility | **26; 239** | **684**; 763 |
| Machine: user, kernel, interrupts, disk wait, idle | 54, 9, 2, 1, 30% | 75, 8, 2, 7, 6% |
| Time in which some thread waited for a processor; for the disk | 43%; 3% | 64%; 31% |

- Three steps of the ledger are two thirds of the latency at 24,000, and 86% in overload. They are nearly all of the slowest 1%.
- Overload collapses when the disk saturates. The two slow runs of main had 31% disk pressure, and the fast one 11%. The ledger's
  syncs share that disk with the shards.
- In overload, work waits after its most expensive steps: admission holds a batch for 2 ms, and the registration for 800.

## Separate machines

**Question.** One machine cannot run 1,000 sites, and its roles share a disk. With 5 coordinators, 15 storage nodes and 20
machines for sites and readers, what limits `scale_1000` and `scale_2000`: the leader, the storage nodes' processors, the
network, or the slowest machine? And which traffic does the system handle worst?
