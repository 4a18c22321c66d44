# Where the time goes on one machine, with permits and stripes

The runs of [performance](../docs/results/performance.md): `584f75e1`, `sustained_labs` on seed 8431, 32 virtual AMD EPYC processors without AVX-512,
one disk, 12 s at each rate in rising order. Cells list the three runs in order. None had a violation. [The time table](time-table.md) has the earlier builds.

| Offered a minute | Accepted | Refused | p99 of the accepted, ms | CPU ms a batch | Disk MB/s | Disk busy, % |
|---|---|---|---|---|---|---|
| 24,000 | 23,845, 23,855, 23,840 | 0 | 234, 273, 296 | 31.5, 33.2, 33.9 | 306, 300, 285 | 43, 48, 53 |
| 36,000 | 35,780, 35,800, 35,805 | 0 | 218, 236, 322 | 28.9, 28.9, 29.9 | 452, 448, 439 | 50, 50, 52 |
| 44,000 | 38,380, 32,865, 40,030 | 4, 18, 5% | 2,857, 3,452, 2,341 | 32.1, 32.1, 29.2 | 540, 480, 539 | 67, 98, 72 |
| 50,000 | 32,125, 34,300, 35,695 | 37, 29, 27% | 1,996, 2,936, 3,029 | 31.9, 29.9, 29.3 | 406, 447, 459 | 99, 100, 100 |
| 90,000 | 52,930, 35,450, 57,385 | 44, 64, 38% | 972, 1,877, 829 | 28.7, 31.2, 27.9 | 643, 416, 702 | 55, 95, 58 |

## The limit

The processors allow about 117,000 a minute: the earlier floor of 15 ms a batch, on the 29.3 cores that the readers and the runner leave.
The disk allows 76,000, at 0.73 MB a batch and the 920 MB/s measured earlier on such a machine. The two fast runs at 90,000 took 1.3 and 1.4 times as long as that limit.

The disk does not keep that speed. In every run it slowed to 406 to 480 MB/s while 95 to 100% busy, which allows about 34,000, and in two runs it
recovered. 0.6.0 met the same slowdown. A write limit of the host is the probable cause, but the disk was not measured alone.

## Delay and CPU time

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

## What stands in the way

1. **The shared disk.** The ledger's three steps take 270 ms at the ceiling and 780 on a saturated disk, where its syncs share the device with the shards.
   At `5aaf2447`, 50,000 for 20 s gave 46,800, 43,000 and 40,900, at a disk pressure of 6, 17 and 20%.
2. **Then the processors.** With a fast disk, 28 to 29 cores were busy at 53,000 to 57,000. A batch costs 1.9 times the floor.
3. **Faults at 36,000** (`5aaf2447`) write 0.91 to 1.02 MB a batch, and 6, 5 and 16% were refused, at a disk pressure of 12, 17 and 28%. No quiet site was refused.
   Other tenants contended for the host in 0.6.0's worst run (60% refused).
4. **At 500 a minute,** the median is 3 ms above 0.6.0's, and the disk writes 19 MB/s against 10. Each run had 93 honest batches. The cause was not measured.
