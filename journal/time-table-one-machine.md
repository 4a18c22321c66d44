# Where the time goes on one machine, with permits and stripes

## Release 0.8.0

`faults_at_load`, unchanged, on seed 81173 and 32 virtual AMD EPYC processors. 0.7.0 (`bbd05ddf`) and `3f75250f` alternated three times, each after 25 s without load.
Cells list the runs in order. None had a violation, a rejected or unfinished honest publish, or a refusal among the quieter sites' 4,310 publishes.

| | 0.7.0 | `3f75250f` |
|---|---|---|
| Accepted a minute | 30,698, 29,428, 29,316 | 29,546, 31,960, 28,372 |
| Refused, of 23,758 | 2,635, 3,375, 3,426 | 3,761, 2,194, 4,518 |
| The same, % | 11.1, 14.2, 14.4 | 15.8, 9.2, 19.0 |
| p50 of the accepted, ms | 202, 226, 167 | 322, 179, 281 |
| p99 of the accepted, ms | 3,021, 2,723, 3,088 | 1,837, 1,899, 1,921 |
| CPU ms a batch | 35.9, 35.3, 35.0 | 33.4, 35.4, 35.5 |
| Disk MB/s | 471, 449, 446 | 450, 528, 434 |
| Disk busy, % | 69, 75, 71 | 75, 66, 79 |
| MB written a batch | 0.92, 0.92, 0.91 | 0.91, 0.99, 0.92 |

| Mean delay in ms, then that of the slowest 1%; the run with the median share refused | 0.7.0, second run | `3f75250f`, first run |
|---|---|---|
| Queue at the site | 12; 420 | 16; **874** |
| Sampling | 6; 7 | 6; 5 |
| Dispatch | 11; 166 | 10; 103 |
| Admission | 108; **1,183** | 93; **891** |
| Upload | 5; 9 | 3; 4 |
| Shard writes | 101; 266 | 63; 87 |
| Registration | 188; **629** | 116; 200 |
| Panel | 11; 20 | 7; 8 |
| Verdict commit | 153; 327 | 109; 183 |
| Visibility | 73; 149 | 58; 95 |

**Both targets, 1% and 1.5 s, are missed.** Shard writes and the ledger's three steps are shorter in every run, as [the shorter disk queue](disk-contention.md) intends. The slowest 1% now spend
1.5 to 1.8 s in the site's queue and in admission. The share refused did not improve, and three runs do not show whether it is worse.
At 0.92 MB a batch, 36,000 a minute needs 550 MB/s, and the runs averaged 434 to 528.

**The comparison without faults failed.** Each run went on to `sustained_labs` at 20,000, 36,000, 90,000, 90,000 and 72,000 a minute, 12 s each. We limited a whole run to 250 s without timing one first.
The 40 s of `faults_at_load` took 93 to 105 s with its set-up, check and clean-up. That left 95 to 107 s for the 60 s of `sustained_labs`, and all six runs, of both builds, were ended before they printed it.
There was no time to repeat them. So the CPU time, the overload, and the [0.87 MB a batch at 20,000 a minute](batch-cpu.md#result) are not measured on this seed.

## Release 0.7.0

The runs without faults in [performance](../docs/results/performance.md) are these: `4d01ef27` on seed 60713, 12 s at each rate in rising order, after `peak` and the main job.
Cells list the three runs in order.

| Offered a minute | Accepted | Refused | p99 of the accepted, ms | CPU ms a batch | Disk MB/s | Disk busy, % |
|---|---|---|---|---|---|---|
| 30,000 (the main job, 40 s) | 29,938, 29,848, 29,942 | 0 | 378, 1,143, 249 | 30.5, 31.6, 30.8 | 383, 375, 380 | 51, 69, 52 |
| 20,000 | 19,835, 19,855, 19,855 | 0 | 213, 254, 205 | 34.9, 35.8, 34.4 | 248, 254, 258 | 42, 48, 46 |
| 36,000 | 35,925, 35,805, 35,850 | 0 | 242, 279, 249 | 30.4, 31.3, 29.9 | 439, 443, 448 | 51, 55, 54 |
| 40,000 | 35,505, 31,240, 29,120 | 11, 13, 17% | 3,888, 3,034, 2,954 | 31.6, 33.4, 33.2 | 455, 436, 418 | 84, 97, 96 |
| 50,000 | 44,530, 33,265, 34,955 | 2, 33, 31% | 2,385, 2,387, 2,283 | 32.0, 31.3, 30.0 | 618, 428, 441 | 60, 100, 99 |
| 90,000 | 33,865, 41,160, 38,640 | 62, 57, 59% | 2,115, 1,945, 2,233 | 32.2, 30.0, 31.0 | 424, 486, 467 | 100, 90, 96 |
| 36,000 with faults (40 s) | 30,914, 29,742, 31,440 | 12, 15, 11% | 3,287, 4,673, 2,922 | 34.7, 34.2, 32.5 | 504, 448, 464 | 73, 77, 74 |

At 90,000, the quieter sites had 72, 68 and 50 of 3,164 refused, and at the other rates none. The baseline took 467, 374 and 393 CPU ms a batch, and left 26 to 30% of
the main job's publishes unfinished. It predates the workloads' `view` field, so its readers read the published view. The scans ran `main_job_scans` on seed 9102, 12 s at each of
4,500 and 7,000 a minute; 0.6.0 ran 3,000 and 4,500, and refused 3% at the latter.

| Mean delay in ms, then that of the slowest 1%; third run | 500 | 40,000 | 90,000 |
|---|---|---|---|
| Queue at the site | 0; 0 | 7; 141 | 18; 612 |
| Sampling | 5; 8 | 6; 8 | 7; 6 |
| Dispatch | 2; 8 | 15; 50 | 29; 51 |
| Admission | 0; 0 | 26; 107 | 50; 66 |
| Upload | 2; 2 | 5; 14 | 8; 6 |
| Shard writes | 7; 4 | 229; 313 | 185; 208 |
| Registration | 6; 14 | **478; 2,249** | **370; 1,037** |
| Panel | 7; 54 | 10; 12 | 16; 22 |
| Verdict commit | 7; 9 | 365; 352 | 325; 463 |
| Visibility | 8; 9 | 245; 238 | 212; 262 |

**The disk sets the ceiling.** Measured alone with direct writes, such a disk gave 1,100 to 2,900 MB/s when rested, and 356 to 552 after many writes
([backups](pool-backup.md#on-an-idle-machine)). The saturated phases wrote 418 to 486 MB/s, which at 0.75 MB a batch allows 33,000 to 39,000 a minute. So
36,000, held for 12 s, is at the limit of what this disk sustains. 0.6.0 wrote as much when it was overloaded.

**The median at 500 a minute** was above 0.6.0's, and we had blamed the reader's synced save of each version. Timestamps showed a second cause. A new version
wakes a node's catalog poll, but the leader answers with the earliest acknowledged state, which has only the batch's layout. The node then slept 5 ms before
it asked for the version. The interval now counts from a poll's start. Three runs in turn, with medians in ms:

| | Before | After |
|---|---|---|
| Latency | 48.0, 50.5, 46.5 | 44.3, 42.5, 42.1 |
| From the leader's apply until it sends the version | 6.2, 6.4, 6.3 | 2.0, 1.8, 2.0 |
| The first reader's save | 3.7, 3.3, 2.8 | 3.7, 2.8, 3.5 |
| Coordinators' CPU time a batch | 71, 75, 72 | 78, 75, 77 |

The save stays: one sync less needs another file format, or forgets a version at a power loss.

**Profile-guided optimization** of the whole program gained nothing at 36,000 a minute: 33.1, 30.2 and 32.0 CPU ms a batch, against 33.9, 30.5 and 31.2 (the
optimized build also had the new poll interval). It adds 36 s to a build on 32 cores. The profile is flat: system calls 7%, the sampler's sums 7%, copies 5%,
SHA-256 5%, the sampler's lookups 5%, and nothing else above 3%.

## An earlier build

`584f75e1`, `sustained_labs` on seed 8431, 32 virtual AMD EPYC processors without AVX-512,
one disk, 12 s at each rate in rising order. Cells list the three runs in order. None had a violation. [The time table](time-table.md) has the earlier builds.

| Offered a minute | Accepted | Refused | p99 of the accepted, ms | CPU ms a batch | Disk MB/s | Disk busy, % |
|---|---|---|---|---|---|---|
| 24,000 | 23,845, 23,855, 23,840 | 0 | 234, 273, 296 | 31.5, 33.2, 33.9 | 306, 300, 285 | 43, 48, 53 |
| 36,000 | 35,780, 35,800, 35,805 | 0 | 218, 236, 322 | 28.9, 28.9, 29.9 | 452, 448, 439 | 50, 50, 52 |
| 44,000 | 38,380, 32,865, 40,030 | 4, 18, 5% | 2,857, 3,452, 2,341 | 32.1, 32.1, 29.2 | 540, 480, 539 | 67, 98, 72 |
| 50,000 | 32,125, 34,300, 35,695 | 37, 29, 27% | 1,996, 2,936, 3,029 | 31.9, 29.9, 29.3 | 406, 447, 459 | 99, 100, 100 |
| 90,000 | 52,930, 35,450, 57,385 | 44, 64, 38% | 972, 1,877, 829 | 28.7, 31.2, 27.9 | 643, 416, 702 | 55, 95, 58 |

### The limit

The processors allow about 117,000 a minute: the earlier floor of 15 ms a batch, on the 29.3 cores that the readers and the runner leave.
The disk allows 76,000, at 0.73 MB a batch and the 920 MB/s measured earlier on such a machine. The two fast runs at 90,000 took 1.3 and 1.4 times as long as that limit.

The disk does not keep that speed. In every run it slowed to 406 to 480 MB/s while 95 to 100% busy, which allows about 34,000, and in two runs it
recovered. 0.6.0 met the same slowdown. A write limit of the host is the probable cause, but the disk was not measured alone.

### Delay and CPU time

Mean delay of each step in ms, then that of the slowest 1%:

| Step | 44,000, first run | 90,000, first run | 90,000, second run (saturated disk) |
|---|---|---|---|
| Queue at the site | 1; 48 | 10; 218 | 16; 271 |
| Sampling | 7; 9 | 7; 8 | 7; 7 |
| Dispatch | 6; 75 | 18; 32 | 27; 147 |
| Admission | 19; **1,088** | 30; 43 | 50; 197 |
| Upload | 6; 27 | 8; 10 | 8; 9 |
| Shard writes | 72; 223 | 72; 126 | 160; 241 |
| Registration | **160; 1,525** | **104**; 185 | **311; 596** |
| Panel | 8; 19 | 12; 15 | 14; 16 |
| Verdict commit | 118; 337 | 90; 225 | 286; 453 |
| Visibility | 76; 192 | 74; **305** | 184; 230 |
| Machine: user, kernel, interrupts, disk wait, idle | 61, 8, 2, 6, 18% | 76, 9, 2, 1, 10% | 59, 8, 2, 15, 11% |
| Some thread waited for a processor; for the disk | 50%; 17% | 76%; 4% | 53%; 44% |
| CPU ms a batch: storage, sites, coordinators | 17.2, 10.8, 4.1 | 15.2, 10.1, 3.3 | 16.1, 11.3, 3.8 |
| CPU ms a batch: readers, runner | 3.1, 1.0 | 2.1, 1.0 | 3.3, 1.4 |

### What stands in the way

1. **The shared disk.** The ledger's three steps take 270 ms at the ceiling and 780 on a saturated disk, where its syncs share the device with the shards.
   At `5aaf2447`, 50,000 for 20 s gave 46,800, 43,000 and 40,900, at a disk pressure of 6, 17 and 20%.
2. **Then the processors.** With a fast disk, 28 to 29 cores were busy at 53,000 to 57,000. A batch costs 1.9 times the floor.
3. **Faults at 36,000** (`5aaf2447`) write 0.91 to 1.02 MB a batch, and 6, 5 and 16% were refused, at a disk pressure of 12, 17 and 28%. No quiet site was refused.
   Other tenants contended for the host in 0.6.0's worst run (60% refused).
4. **At 500 a minute,** the median is 3 ms above 0.6.0's, and the disk writes 19 MB/s against 10. Each run had 93 honest batches. The cause was not measured.
