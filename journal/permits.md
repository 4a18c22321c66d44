# Permits before the body

Supersedes [credits](credits.md).

## Problem

Credits were a regression in three measured ways ([time table](time-table.md), [results](credits.md#results)):

- On 40 machines, storage nodes were a third to two thirds idle while uploads waited seconds. A target above the *minimum* latency takes
  variation for a queue, and an upload that had sent its body could not leave a slow node.
- Under faults, 3 to 4% of the quiet sites' batches were refused. A node's report of an overload shortened every site's queue.
- The p99 of accepted batches in an overload was 1.6 s.

Reading the code gave a fourth cause. The inspection window lets a site register three batches at a time at each node. The others
waited with their credits, and that wait counted as the node's queue delay.

## Design

- **An upload waits once, before its body.** After 50 ms the site also asks the next node, and then a third. The first permit wins, so no
  load reports choose a node, and a slow node gets what it can take.
- **Two limits, with absolute targets.** One covers storing (250 ms), the other lasts until the registration (a commit of 450 ms). The second stays
  at 128 or more while commits are prompt, so a node keeps storing during an election.
- **Both targets grow with the round trip between nodes.** Wrong guess: that 250 ms covers three regions. After the loss of one, shard writes took
  390 ms and the survivors were 40% idle. The correction has only a unit test.
- **Contended processors get a target of 50 ms.** The signal is the ratio of the threads' run-queue time to their running time.
- **Sites declare their rate,** which a node checks against its own count. Permits go in order of arrival, and in order of rate once that has
  kept an upload waiting for 200 ms. A site under half of the mean rate may exceed the limits.
- **Only a site above its share is refused or slowed,** after 2 s of backlog without a fault. A first refusal is retried.
- **A site's window ends at its last byte,** so distance and elections do not enter it.

## The targets

`sustained_labs` with 300 readers on 32 processors, seed 977, 80,000 offered a minute for 14 s. The figures are of the last 7 s, one run each.

| Storing: target, least limit | Ledger | Accepted a minute | p50; p99 of those, ms | Mean registration, ms | Run-queue ratio |
|---|---|---|---|---|---|
| 250, 12 | 450, 32 | 44,400 | 1,328; 2,927 | 432 | 7.3 |
| 120, 8 | 450, 32 | 46,500 | 806; 1,859 | 218 | 6.9 |
| 120, 8 | 150, 16 | 47,400 | 636; 1,390 | 166 | 6.7 |
| 250, 12 | 100, 16 | 45,200 | 498; 1,171 | 116 | 6.2 |
| 60, 6 | 450, 32 | 45,900 | 498; 1,185 | 129 | 6.4 |
| 30, 4 | 450, 32 | 44,900 | 301; 938 | 74 | 4.8 |

Throughput is flat, and every step slows together, since all processes share the run queue. At 28,000 the ratio was 1 to 2. The short targets
would idle the 40 machines, whose shard writes take 140 ms with idle processors. Hence the contention signal, and no single target.

## Results

The same machine, seed 6217: 8 s at 28,000 a minute, then three phases of 8 s at 110,000, which is 2.2 times the highest rate accepted.

| Run | Accepted a minute | p99 of those, s | Refused, of the quieter half |
|---|---|---|---|
| 1, with the disk up to 98% busy | 38,600; 42,100; 28,600 | 2.1; 1.2; 1.6 | 61; 136; 632 |
| 2 | 47,000; 46,000; 44,900 | 1.4; 0.77; 1.06 | 0; 31; 19 |
| 3 | 49,600; 44,000; 49,700 | 1.4; 1.3; 0.76 | 0; 112; 4 |

**A p99 of 1 s is missed** in seven of nine phases. The first has the 2 s in which nothing is refused. In the later slow ones, commits were slower too. At this
rate the busiest of the quieter half offer about their fair share. One ramp accepted 44,000 a minute without a refusal, at a p99 of 0.34 s, and then met the disk's limit.

| `faults_at_load` | Refused; of the quieter half | p99 of the accepted, s |
|---|---|---|
| 36,000 a minute, two runs | **15%, 12%**; 0, 0 | **2.8, 2.7** |
| 28,000, one run of the first build | 0; 0 | 0.27 to 0.84 in each 10 s |

At 36,000, only 19 of 32 processors were busy. With two of five nodes down each file is stored three times, and the one disk probably binds: it wrote
450 MB/s, at which it was 99% busy in the ramp. Sites of 0.6.0 published 2,067 batches to these nodes, partly in an overload; 335 were refused, and none was left unfinished.

**Low load.** At 500 a minute with 12 sites, three runs in turn, the median is 42.3, 42.2 and 46.5 ms, against 42.4, 41.2 and 41.2 for 0.6.0. The acknowledgement is 6 ms earlier,
and the rest 6 ms later. Of that, 4 to 5 ms is the reader's [synced save of each version](saved-version.md): without it, the visibility step fell from 10.6 and 11.4 ms to 6.5 and 6.3.

## Simulation

`internal/site/agent/simulation_test.go` runs the real queues and controllers with 1,000 sites, 15 nodes whose speeds differ threefold, noisy writes
and commits of 200 to 500 ms. Goodput is the share of the nodes' or the leader's capacity. The latency is that of the acknowledgement.

| Case | Goodput | Refused, of the quieter half | p99, s |
|---|---|---|---|
| 1.2 times the capacity | 1.00 | 0 | 1.2; quiet sites 0.95 |
| Twice | 1.00 | Most sites exceed their share | 1.5 |
| A leader that limits the rate, 1.2 to 2 times | 1.00 | | 1.4 to 2.4 |
| 0.6 times; an election of 1 s, and a third of the nodes lost | | 0, and 0 of all | 1.4 |
| 60 sites and 5 nodes, twice | 0.995 | 0 | 1.0; quiet sites 0.45 |

| Attempt | Outcome |
|---|---|
| An overload is 2 s of waits of 50 ms | Refusals at 90% of the capacity: a slow node always has such waits. At 200 ms, two other nodes have been asked. |
| Sites from the mean rate on are over their share | Too many. The rate-weighted mean is nearer to the fair share. |
| That mean over 192 permits, not 64 | p99 rose from 1.5 to 2.5 s. |
| Strict order of rates | Uploads just below the share starved; on real processes the slowest 1% waited 0.9 s. |
| Any upload goes first after 250 ms | With a slow leader that became the order of arrival, and the quiet p99 rose from 1.4 to 2.1 s. Now only while at most four have waited so long. |
| No retry of a first refusal | 3 to 7 refusals in 5,000 hit sites with under half of their share. |
| Not built: a rate that nodes advertise | At one upload a second for each site, the feedback is a second late. |
| Not built: a target from the least commit latency | It needs periodic drains, and an idle leader's minimum says nothing about a busy one. |

Left: at 95% of the capacity, 0.3% were refused when all three nodes were slow ones. With 1,000 sites at twice the capacity, a third as many batches are sampled
in vain as are accepted. Both cost only the busy sites.

## Round trips

With 80 ms between all zones and sites, median acknowledgement and verdict, one run each, after commits fell to one round trip:

| | Acknowledgement, s | Verdict, s |
|---|---|---|
| Before | 0.51 | 0.76 |
| The ledger's check beside the upload | 0.44 | 0.65 |
| The first MiB of the body without waiting for the permit | 0.38 | 0.60 |

The check is skipped ahead of the body only for a generator that the ledger has admitted, and a release ID that the node has not seen. It is still awaited before the
registration. The delays of that test do not model TCP's slow start, which Linux repeats after an idle second unless `tcp_slow_start_after_idle` is 0 or BBR is used.

## A slow link

`hospital_link` with every site on 20 Mbit/s and 80 ms, one run each, on a loaded machine. The busiest site publishes two batches a second.

| | Refused | Labs: p50; p99, s | Scans: p50; largest of 50, s |
|---|---|---|---|
| Before | 10 | 0.50; 2.9 | 1.5; 7.4 |
| Huffman-coded bodies, and reports while a body arrives | 0 | 0.38; 1.6 | 1.4; 7.2 |

The quieter half had at most 0.9 and 1.3 s before the change. **The target of 4 s for scans is missed at the busiest site,** whose schedule has nine scans of 0.9 s each in 12 s,
beside its labs. Scan records do not compress. A queueing model of that schedule gives 1.7 and 6.3 s if uploads share the link, as they do, 2.7 and 3.3 s in order of
arrival, and 0.6 and 4.7 s with labs first. None of the nine orders that were modelled meets both targets, so none was built.

## Not built

- **Resuming a panel from a stored summary.** With two of five nodes killed at 28,000 a minute, the panel step took 22 ms of the slowest 1%, and the p99 was 0.68 s. A summary
  would add 6.5% to every batch's shards.
- **A cache of decoded exemptions at the validator.** It saved 8 µs of 15 for each assignment. A stream now sends equal exemptions once, which removes their
  encoding too. By the profiles that is at most 0.6 ms a batch at the nodes and 0.3 at the sites; it was not timed. The rest of a site's 11.7 ms is sampling (5.0),
  sockets and TLS (1.3), scoring (0.8), the scheduler (0.8) and SHA-256 (0.7), and many small parts.

## What stands in the way

One site's rate is at most three batches for each node and commit latency, because of the inspection window. On five nodes with commits of 100 ms that is 9,000 a minute,
which the busiest site of `sustained_labs` offers at 50,000. A site with six uploads behind those three gets no further permit.
Raising the three weakens the [window's bound](../docs/design/screening.md) by as many batches.
