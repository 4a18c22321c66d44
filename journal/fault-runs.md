# Fault runs on real processes

Every run of the fault workloads while the runner was built, in order, failures included. All ran on one
32-core AMD EPYC virtual machine that other jobs kept overloaded; "load" is its load average at the end
of the run. The times are therefore pessimistic, and are not performance figures. A blank time was not
yet measured or does not apply.

| Workload | Seed | Commit | Load | Violations | Honest accepted | Honest refused or unfinished | Poison accepted | Stall, ms | Outage, ms | Runner delay, ms | Full redundancy, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `smoke` | 1 | 20302c7 | 63 | 0 | 30 / 30 | 0 |  | 47 |  |  |  |
| `budget_race` | 8 | 20302c7 | 76 | 0 | 362 / 362 | 0 |  | 134 |  |  |  |
| `every_fault` | 1 | 20302c7 | 74 | 0 | 56 / 56 | 0 | 0 / 9 | 676 |  |  | 1.8 |
| `peak_failover` | 3 | 2f9d7b8 | 108 | 20 | 865 / 865 | 0 | 0 / 107 | 277 |  |  | 3.9 |
| `disk_faults` | 4 | 2f9d7b8 | 86 | 0 | 1319 / 1319 | 0 |  | 266 |  |  | 4.9 |
| `budget_race` | 1 | 252711a | 91 | 0 | 356 / 356 | 0 |  | 140 | 669 |  |  |
| `peak_failover` | 1 | 252711a | 156 | 0 | 886 / 886 | 0 | 0 / 102 | 2,293 | 2,293 |  | 8.8 |
| `budget_race` | 2 | 252711a | 120 | 0 | 370 / 370 | 0 |  | 193 | 683 |  |  |
| `node_faults` | 1 | 4bdc1d1 | 185 | 23 | 752 / 752 | 0 | 0 / 27 | 2,564 | 2,882 |  | 19.5 |
| `disk_faults` | 1 | 252711a | 146 | 0 | 1307 / 1308 | 0 |  | 465 | 5,587 |  | 7.1 |
| `peak_failover` | 2 | 252711a | 157 | 0 | 866 / 866 | 0 | 0 / 97 | 1,176 | 1,192 |  | 3.6 |
| `disk_faults` | 2 | 252711a | 94 | 0 | 1296 / 1296 | 0 |  | 274 | 5,910 |  | 6.6 |
| `node_faults` | 2 | 85a65dc | 63 | 0 | 740 / 740 | 0 | 0 / 28 | 1,488 | 1,713 | 27 | 2.8 |
| `budget_race` | 3 | 85a65dc | 132 | 0 | 352 / 352 | 0 |  | 172 | 726 | 35 |  |
| `peak_failover` | 4 | 85a65dc | 159 | 0 | 865 / 866 | 0 | 0 / 101 | 812 | 1,239 | 696 | 6.8 |
| `disk_faults` | 3 | 85a65dc | 139 | 0 | 1309 / 1310 | 0 |  | 6,017 | 6,038 | 1,523 | 11.2 |
| `peak_failover` | 5 | 85a65dc | 136 | 0 | 671 / 671 | 0 | 0 / 100 | 688 | 1,220 | 175 | 3.6 |
| `budget_race` | 4 | 85a65dc | 156 | 0 | 351 / 351 | 0 |  | 175 | 746 | 54 |  |
| `peak_failover` | 3 | 85a65dc | 166 | 0 | 865 / 865 | 0 | 0 / 107 | 1,741 | 1,741 | 640 | 6.4 |
| `disk_faults` | 5 | 85a65dc | 165 | 0 | 1342 / 1343 | 0 |  | 270 | 6,076 | 488 | 8.3 |
| `node_faults` | 1 | 990b5a9 | 79 | 0 | 754 / 754 | 0 | 0 / 27 | 1,542 | 1,771 | 99 | 3.3 |
| `peak_failover` | 1 | 85a65dc | 118 | 0 | 885 / 886 | 0 | 0 / 102 | 1,116 | 1,116 | 754 | 2.7 |
| `budget_race` | 5 | 85a65dc | 118 | 0 | 358 / 358 | 0 |  | 127 | 773 | 43 |  |

## Causes

- **20 violations, first `peak_failover`:** the runner ran out of file descriptors; see
  [fault-injection.md](fault-injection.md). The same seed is clean after the fix.
- **23 violations, first `node_faults`:** two mistakes of the runner; see
  [history-checker.md](history-checker.md). The same seed is clean after the fixes.
- **3.1 to 5.1 s for an upload with two of five storage nodes silent** was a product bug, which
  `node_faults` was written to look for: the other workloads only kill storage nodes, and a refused
  connection fails at once. The client doubled its stall timeout from one node to the next. With a timeout
  for each node (b2993ac) the worst upload takes 2.1 s, one second for each silent node, and the longest
  gap between versions during those faults fell from 3.1 to 1.6 s on the same seed.
- **Outages near 6 s, and the one stall of 6.0 s, in `disk_faults`** are its last fault, which keeps all
  five coordinators down for 5 s. Service resumes 0.6 to 1.1 s after they restart.
- **Stalls of 2.3 and 2.6 s** came at loads of 156 and 185, in seconds in which the runner's own 0.5 s
  sampling loop took 1.5 and 6.3 s. CPU starvation is the likely cause, but is not proven. Other jobs shared
  the runner's scheduling group; later runs gave it its own (`setsid`), and the same seeds then stalled for
  1.1 and 1.5 s, on later commits. The report gained `runner_delay_ms` to make this visible.
- **Five honest batches were rejected**, all by the `label_range` check, at most one in a run.
- **A leader with a full disk** is replaced in 1.7 to 1.8 s, against 0.7 s for a paused or partitioned one.
  This is still open.

## Not covered

`kill` keeps the page cache, so these runs do not test `fsync`. A site restored from an old disk does not
retrain here, because all generators are trained before the clock starts; an end-to-end test covers that.

## On 8-core machines

Seeds 101 to 105, each on its own 8-core virtual machine with 32 GB. No run had a violation, an accepted
poison, or a rejected, refused or unfinished honest publish.

| Workload | Outage at 990b5a9, s | Outage at 1caf200, s |
|---|---|---|
| `budget_race` | 0.6, 0.6, 0.7, 0.8, 0.6 | 0.7, 0.5, 0.6, 0.8, 0.6 |
| `peak_failover` | 2.9, 4.8, 0.9, 12.2, 2.5 | 2.3, 1.7, 1.1, 2.1, 1.3 |
| `disk_faults` | 7.3, 6.5, 7.3, 6.4, 6.4 | 6.6, 6.8, 6.7, 7.3, 7.7 |

At 990b5a9, `peak_failover` kept about 7 of the 8 cores busy. Two of its outages began 3 to 5 s after the
killed storage nodes returned, and full redundancy took up to 79 s. By 1caf200, repair and re-encoding
yield to uploads and sites recycle their buffers; redundancy then took at most 23 s. Two seeds still
exceed the 2 s target there, when the paused leader stops or resumes.

The first attempt at seed 104 did not start: that machine's ephemeral ports begin at 16,384, and a
node's port was already in use. Local clusters now choose ports below that.

In `external_faults` at 990b5a9, each power loss on all five hosts, 5 s long, cost 7 to 9 s. The report's
maximum lab latency of 114 s is probably an artifact: no honest publish or status call took over 23 s, and
the last entries were first read in the final check.

## On an idle 32-core machine

`peak_failover` at 4966fff, on Zen 3 processors:

| Seed | Violations | Honest accepted | Poison accepted | Stall, ms | Outage, ms | Lab p99, ms | Scan p99, ms |
|---|---|---|---|---|---|---|---|
| 101 | 0 | 888 / 888 | 0 / 102 | 389 | 622 | 313 | 698 |
| 102 | 0 | 879 / 879 | 0 / 107 | 601 | 873 | 264 | 1,223 |

Seed 104 on an idle 32-core machine (f2123b9): no violation, 845 of 845 honest batches accepted, a stall of
0.25 s and an outage of 0.62 s.

## After the priorities, direct I/O and the new admission rules

On one 32-core machine, beside other work at load averages of 4 to 160. No run had a violation, an accepted
poison, or a refused or unfinished honest publish.

| Workload | Seed | Commit | Honest accepted | Stall, ms | Outage, ms | Redundancy after a wipe, s |
|---|---|---|---|---|---|---|
| `peak_failover` | 201 | e58606e | 886 / 887 | 341 | 713 | |
| `disk_faults` | 201 | e58606e | 1,335 / 1,335 | 206 | 5,860 | 3.7 |
| `node_faults` | 201 | e58606e | 745 / 745 | 324 | 2,731 | 3.6 |
| `budget_race` | 201 | e58606e | 358 / 358 | 148 | 792 | |
| `storage_faults` | 201 | e58606e | 833 / 833 | 319 | 1,107 | 2.3 |
| `peak_failover` | 202 | 908a973 | 788 / 788 | 280 | 705 | |
| `disk_faults` | 202 | 908a973 | 1,326 / 1,326 | 200 | 5,533 | 3.0 |
| `node_faults` | 202 | 908a973 | 732 / 732 | 228 | 1,998 | 2.1 |
| `budget_race` | 202 | 908a973 | 344 / 344 | 126 | 484 | |

## Figures that the manual gave up to 0.3.0

All precede the panels at the storage nodes. The latest run of each seed, on a 32-core AMD EPYC virtual machine that other jobs kept at a load
average of 60 to 170.

| Workload | Seeds | Violations | Honest refused or unfinished | Longest stall | Longest outage | Full redundancy |
|---|---|---|---|---|---|---|
| `budget_race` | 6 | 0 | 0 | 0.2 s | 0.8 s | |
| `peak_failover` | 5 | 0 | 0 | 1.7 s | 1.7 s | 6.8 s |
| `disk_faults` | 5 | 0 | 0 | 6.0 s | 6.1 s | 11.2 s |
| `node_faults` | 2 | 0 | 0 | 1.5 s | 1.8 s | 3.3 s |

`disk_faults` keeps all coordinators down for 5 s of those 6.

On separate machines, `external_faults` of 0.1.0 ran 60 sites at 500 batches a minute against five
hosts, each with a coordinator and a storage node, with 80 ms between regions and to the sites. The faults
were clocks skewed by ±10 minutes, power loss on two hosts, two one-way partitions, a destroyed and
replaced host, and two power losses on all five. In that one run there was no violation: all 2,474 honest
batches were accepted, and all 2,572 acknowledged batches were read back.
