# Where the time goes

[Performance](../docs/results/performance.md) has the one-machine figures after the speed work.

`cirrus-bench run` writes these tables ([method](../docs/reference/workloads.md#the-time-table)). The first tables are of `40984b6b`,
before any speed work of 0.7.0. [The second](#separate-machines-after-the-speed-work) have credits, and
[the third](#separate-machines-with-permits-and-stripes) end with what stands in the way now.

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

**Method.** 40 virtual machines of 8 AMD EPYC processors without AVX-512, on a tunneled network. Each column is one run on
seed 5813, one after the other on one alliance, with CPU profiles on. Sites shared the lab models of 60 and the scan
generators of 20. **The machines lost 0 to 66% of their time to other guests,** about 10% at the median, and the leader 1 to 36%.
The final reads had not finished after two minutes and were cut short, so **these runs do not check the promises**.

| | `scale_1000` | At 100,000 a minute | `scale_2000` |
|---|---|---|---|
| Offered; accepted a minute | 70,000; 60,592 | 100,000; **38,584** | 150,000; **28,317** |
| Honest publishes refused | 9% | 52% | 68% |
| Lab p50; p90 | 2.3 s; 7.7 s | Infinite | Infinite |
| Time for the offered batches at that rate; **the limit** | 104 s; 31 s | 233 s; 44 s | 477 s; 66 s |
| First read, p99; demand served | 3.7 s; 98% | 7.3 s; 89% | 19 s; 84% |
| CPU ms a verdict: storage, sites, coordinators | 41, 39, 14 | 65, 63, 17 | 107, 143, 23 |
| Serial apply, ms for each registered release | 0.65 | Over 0.66 | Over 0.75 |

**The limit** is about 205,000 a minute, and the storage nodes' 120 cores set it. In `scale_1000`, a batch took them 35 ms that no
redesign of the messaging removes: inspection 9.5, Parquet 2.2, TLS and sockets 4.7, disk 3.5, and the tunnel 15 (the machines' busy
time less their nodes'). The load itself lasts 90 s. Today's serial apply allows 92,000 at most, on a core that nothing interrupts.

### Steps

From 75 to 90 s, after the faults. Durations are p50, p90, p99 and the maximum in ms. The finish is when half, 90% and all of the
machines had ended the step for their last batch, in seconds after the load.

| Step | `scale_1000` | Finish | At 100,000: p50; p99 | Finish | `scale_2000`: p50; p99 | Finish |
|---|---|---|---|---|---|---|
| Queue at the site | 0, 0, 36, 801 | 0, 0, 0.1 | 0; 4,086 | 3.8, 6.5, 11.4 | 0; 2,442 | 0.1, 1.9, 9.4 |
| Sampling | 11, 41, 136, 962 | 0, 0.2, 0.4 | 11; 123 | 3.8, 6.5, 11.5 | 24; 140 | 0.3, 1.9, 9.4 |
| Dispatch, with retries | 8, 32, 116, 941 | 0.1, 0.2, 0.5 | 102; **18,871** | 10, 11.2, 13.4 | 1,503; **12,027** | 7.6, 10, 14 |
| Ledger check | 12, 32, 73, 205 | 0.1, 0.3, 0.5 | 31; 229 | 10.6, 11.5, 13.4 | 35; 495 | 3.4, 8.6, 14.1 |
| Upload | 27, 90, 246, 813 | 0.2, 0.5, 0.6 | 27; 414 | 10.6, 11.5, 13.4 | 168; 2,570 | 3.4, 10.2, 14.2 |
| Inspection, beside the writes | 10, 23, 57, 294 | 0.3, 0.6, 0.6 | 10; 102 | 10.6, 11.6, 13.4 | 23; 406 | 3.4, 11.1, 14.2 |
| Shard writes | 53, 99, 177, 355 | 0.3, 0.6, 0.6 | 72; 739 | 10.6, 11.6, 13.4 | 328; 2,608 | 3.4, 11.1, 14.2 |
| Registration | **444**, 623, 790, 1,520 | 0.5, 0.7, 0.7 | **7,422**; 10,948 | 12.6, 13.9, 14.3 | **7,364**; 8,472 | 6.6, 14.4, 16.5 |
| Panel | 48, 113, 251, 682 | 0.5, 0.7, 0.7 | 58; 371 | 12.7, 13.9, 14.3 | 98; 1,343 | 6.8, 14.6, 16.5 |
| Verdict commit | **446**, 608, 792, 963 | 0.7, 0.7, 0.7 | **5,185**; 9,338 | 13.8, 14.3, 14.3 | **7,670**; 10,034 | 13.9, 17.8, 20.3 |
| Visibility | **542**, 1,084, 3,585, 4,506 | 0.8, 0.8, 1.2 | 565; 1,917 | 14.4, 14.5, 14.5 | 547; 12,039 | 16.3, 18, 25.8 |
| First read | 1,113, 1,556, 2,486, 3,579 | | 3,470; 8,470 | | 1,877; 4,719 | |

### Machines

`scale_1000` from 75 to 90 s, in percent of the median machine's time. The last column divides the role's own CPU time over the
whole load; the tunnel is outside it.

| Role | User | Kernel, interrupts | Stolen | Disk wait | Idle, waiting for | Computing, sending, disk, runtime |
|---|---|---|---|---|---|---|
| Leader | 48 | 20 | 1 | 0 | 29: its one applying goroutine | 84, 6, 4, 6, with the followers |
| Follower | 29 | 6 | 5 | 0 | 55: the leader | |
| Storage node | 32 | 21 | 10 | 2 | 30: the ledger's commits | 61, 20, 9, 9 |
| Sites and readers | 34 | 16 | 12 | 0 | 33: the schedule | Sites 65, 18, 3, 14; readers 89, 6, 1, 3 |

The leader sent 130 to 200 MB/s, including what it received, because these runs counted the tunnel's loopback traffic.

### Why the last were last

| Interval | The slowest 1% | Cause |
|---|---|---|
| `scale_1000`, 12 to 30 s | 9 s in dispatch | Waiting for others. The leader's machine lost 19%, commits took 1.9 s, and full nodes sent sites away. The next leader's lost 1%, and it was faster. |
| `scale_1000`, 75 to 90 s | 3.8 s in visibility, all on one machine | A slower machine: its observer fell behind the log. |
| At 100,000 | 17 to 28 s in dispatch | Waiting for others, the same way |
| `scale_2000` | 15 to 67 s in visibility, on one machine | A slower machine. Site machines were 82 to 95% busy or stolen. |

The report labels most of these `fault`, since they lasted into one. But the rate was no lower during the faults than before them.

## Hard cases

| Traffic | Result |
|---|---|
| More load | The rate **falls**, from 61,000 to 39,000 and 28,000. Admission delays nothing, while registrations and scores queue for 5 to 8 s at the leader. The quieter half of the sites had 1,796 and 12,769 refusals. |
| Retries in overload | At 2,000 sites, TLS handshakes cost sites 18 CPU ms a batch against 0.5, and `format/digest` 6.9 against 1.0. |
| Faults at the peak | A killed leader stalled versions for 1.7 s. Two killed storage nodes of 15 raised shard writes from 47 to 88 ms. |
| One slow storage machine | Up to 53% stolen in `scale_1000`: the slowest nodes' mean upload and shard writes took 106 and 87 ms against 30 and 45, hidden by the ledger's queue. In the next row at 40,000, one node had 20 of the slowest 53 batches. |
| 2,000 sites without vetoes or readers, 8 s at each rate | Of 40,000, 80,000, 120,000 and 200,000 a minute: 37,000 (p99 1.9 s), 54,000, 54,000 and 35,000. Commits stayed under 0.3 s, and the storage nodes were the limit: shard writes took up to 1.1 s, and their queue 1.7 s. They also had background work from the previous run, and some refused uploads as nearly full. |
| Readers that start together | First read p50; p99: 2.0; 6.8 s for 3,100, and 15; 23 s for 5,000. Readers logged 4,627 times that the latest version was unknown. |
| One hot site, on a shared 32-core machine | With 92% of 14,000 a minute: none refused, p99 165 ms. Its ceiling was not found. |
| Batches of 2,000 rows, there | 25 CPU ms each at 20,000 a minute, so a tenth of the rows costs over half as much. |
| A consensus fit of 1,000 or 2,000 sites | About 200 s and 215 s on 7 cores, of the 300 s that a client waits. |
| 20 operators at once | `add-table` failed with "other operator commands are in progress" for 10 of them. 1,000 invitations took 3 minutes. The runner now retries. |
| Poison | 17 of 1,343 screened batches were accepted in `scale_1000`, all drawn from one of the 60 generators. The cause is not known. |

Both runs of 2,000 sites also reported P6 violations, of batches "whose publisher saw no acceptance". 2,701 and 875 publishes were unfinished at the drain timeout, and the
final reads that would have settled them were cut short, so this is no evidence either way.

## What to change after the first table, in order

1. **Less work in the ledger.** Scores are 59% of the applying goroutine's time, `hasLostQuorum` alone 18%, and reads of the state 24%.
   Signatures take another millisecond on each coordinator, a fifth of it in one field inversion for each.
2. **Coordination: admit by the ledger's queue delay,** commit scores before registrations, and refuse without a new connection.
3. **Coordination: publish versions without a linearizable read.** Visibility took 260 ms or more even on the fastest machine. Such a read
   waits for up to 10 pending blocks, which is the probable cause.
4. **Less work in sending.** Sending and the runtime are about a third of the time of sites and storage nodes.
5. **Fewer bytes,** for one machine, where the disk binds first.
6. **Kernels:** inspection 9.5 ms, sampling 9.2, scoring 2.8.
7. **The tail** comes last. A slow storage node set it only below saturation, and no fault did.

Without vetoes, the storage nodes come first: each takes a shard of every batch, so the slowest paces them all.

Wrong guess: that the slowest storage node would again set the p99 of `scale_1000`, as in [the earlier runs](thousand-sites-latency.md). Those were
on other machines, so the lower rate here is no measured regression.

## Separate machines, after the speed work

**Question.** Since the first table, calls and shards share connections, the serial apply is three times as fast, storage nodes grant
credits for uploads, and the erasure code widens at high rates. Each was measured on one machine, which cannot run 1,000 sites. On the
same 40 machines, does the rate still fall in overload, and what limits it now? Do the promises hold in overload, once the final reads finish?

**Method.** As above, with these differences. Seed 7247, and the scan models of 12 sites. The processors had AVX-512, which the first
table's lacked. The columns ran in order, on one alliance, and each once. The build is `674b4288` in the first two.
The third adds the fix of P5 and sets `targetQueueDelay` to 400 ms in place of 100. The fourth has `72eba3ff`, which adds that fix, a new order
of credits and a site's choice between two nodes.

**Stolen time was higher than in the first table, and changed from minute to minute.** The first run's rate varied between 40,000 and 61,000 with it,
so these runs cannot rank the builds. From the second column on, a storage node was up to 76% busy in user code, probably with a consensus fit. In the
fourth, the scrub took 6% of the nodes' CPU time, and a disk ended with under 3 GB free.

`scale_2000` was not measured. A mistake in its set-up let three runners reach the previous alliance and exit, and that was noticed too late.

| | `scale_1000` | At 100,000 | Target of 400 ms | `scale_1000` again |
|---|---|---|---|---|
| Offered a minute | 70,000 | 100,000 | 70,000 | 70,000 |
| Accepted a minute | **51,186** | **43,457** | 52,219 | **44,585** |
| In the first table | 60,592 | 38,584 | | 60,592 |
| Stolen: median machine; worst; leader | 15; 55; 4 to 30% | 13; 39; 16 to 35% | 19; 54; 7 to 29% | 13; 56; 7 to 10% |
| Honest publishes refused; of the quieter half | 23%; 1.7% | 52%; 14% | 20%; 0.2% | 32%; 3.5% |
| Accepted labs: p50; p99 | 1.0; 19 s | 3.3; 25 s | 1.6; 44 s | 1.1; 10 s |
| Time for the offered batches at that rate; **the limit** | 123 s; 29 s | 207 s; 42 s | 121 s; 29 s | 141 s; 29 s |
| First read, p99; demand served | 3.8 s; 99% | 2.6 s; 99% | 5.9 s; 98% | 1.8 s; 100% |
| CPU ms a batch: storage, sites, coordinators | 43, 32, 14 | 48, 37, 15 | 46, 32, 14 | 54, 31, 14 |
| Violations, apart from reads that were cut short | **9 of P5** | **14 of P5** | 0 | 0 |
| Final reads | Cut short | Complete | Cut short | Cut short |

**The limit** is about 215,000 a minute on the storage nodes' 120 cores, or 180,000 without the 16% that they lost. It counts 33 ms a batch in
the first column: inspection 7.0, Parquet 2.3, TLS and sockets 5.0, disk 4.0, and the tunnel 15. `scale_1000` is thus 4.2 to 4.8 times
slower than the limit, against 3.4 before. The serial apply now takes 0.32 ms a release, was busy 29% of the time, and would allow 185,000.

### The promises

- **P5 was violated,** by [a real bug](bugs/recovery/repeated-upload-before-the-archives.md) that 0.6.0 has too. No run has shown it since the fix.
- **The overloaded run finished its final reads,** in 4.3 minutes, and broke no other promise: 70,932 verdicts and batches, 141,762 reads of
  versions, and the offline audit. All storage nodes were up for the downloads.
- **The earlier reports of P6 came from the missing final reads.** A local overload with a drain timeout of 0.3 s left 96 publishes unfinished,
  and had no violation. The same history without its final reads gave "whose publisher saw no acceptance" 20 times, the checker's maximum.
- **Poison:** 69 of 1,362 screened batches were accepted in the first column, or 5%. All came from 4 of the 60 generators, and 36 of 49 from the worst. That fits the
  [known issue](table-screen-chain.md#what-still-passes), at five times the rate measured there. The panels rejected none; the inspection rejected the rest. Later runs refused 90% or more of the colluders' publishes, so their shares (42 of 294, 9 of 112, 5 of 106) are of a biased sample.

### Steps

From 75 to 90 s, in the form of the first table. "Credits" is the report's `processing_queue`.

| Step | `scale_1000` | Finish | Again: p50; p99 | At 100,000: p50; p99 | Finish |
|---|---|---|---|---|---|
| Queue at the site | 0, 426, **3,980**, 10,546 | 2.2, 2.6, 2.6 | 253; **8,742** | **1,842; 10,497** | 7.3, 8, 8.5 |
| Sampling | 7, 28, 141, 1,065 | 2.2, 2.6, 2.6 | 7; 180 | 8; 177 | 7.4, 8, 8.5 |
| Dispatch, with retries | 6, 31, 149, 12,044 | 2.2, 2.6, 2.7 | 10; 2,873 | 9; **12,683** | 7.7, 8.2, 8.5 |
| Ledger check | 14, 34, 74, 173 | 2.6, 2.7, 2.7 | 12; 126 | 20; 121 | 7.9, 8.4, 8.5 |
| Upload | 29, 101, 375, 1,814 | 2.6, 2.7, 2.7 | 30; 473 | 24; 168 | 8, 8.4, 8.5 |
| Credits | 0, 463, **7,726**, 11,787 | 2.6, 2.7, 2.7 | 0; **7,777** | **925; 11,246** | 8.2, 8.6, 8.6 |
| Inspection, beside the writes | 9, 22, 54, 162 | 2.6, 2.7, 2.7 | 9; 88 | 10; 52 | 8.2, 8.7, 8.7 |
| Shard writes | 70, 142, 231, 351 | 2.6, 2.7, 2.7 | 117; 733 | 48; 196 | 8.2, 8.7, 8.7 |
| Registration | 192, 296, 400, 558 | 2.6, 2.7, 2.7 | 125; 397 | 207; 837 | 8.4, 8.8, 8.9 |
| Panel | 47, 107, 219, 851 | 2.7, 2.8, 2.8 | 43; 353 | 38; 155 | 8.5, 8.8, 9 |
| Verdict commit | 191, 296, 403, 545 | 2.7, 2.8, 2.8 | 124; 396 | 195; 762 | 8.5, 8.9, 9 |
| Visibility | 80, 276, **13,906**, 16,421 | 2.4, 2.8, 5.2 | 49; 470 | 82; 577 | 9, 9.1, 9.1 |
| First read | 244, 509, 2,746, 4,776 | | 235; 1,161 | 381; 930 | |

The ledger's three steps fell from 1.4 s to 0.46 at the median, and from 13 s to 0.48 at 100,000. The wait has moved in front of the credits.

### Machines

The first column from 75 to 90 s, as in the first table. `tools/split-profiles` counts `transport/link` and `transport/mux` as computing; here they are sending.

| Role | User | Kernel, interrupts | Stolen | Disk wait | Idle, waiting for | Computing, sending, disk, runtime |
|---|---|---|---|---|---|---|
| Leader | 44 | 17 | 13 | 0 | 25: not measured | 83, 5, 5, 8, with the followers |
| Follower | 23 | 7 | 6 | 0 | 63: the leader | |
| Storage node | 27 | 18 | 14 | 1 | 37: its own credits, which return at the commit | 59, 21, 10, 10 |
| Sites and readers | 24 | 14 | 18 | 0 | 45: the nodes' credits, and the schedule | Sites 70, 17, 1, 13; readers 92, 3, 2, 4 |

Cirrus and its runner used 102 to 112 of the 320 cores in every run of 1,000 sites, whatever was offered.

### Why the last were last

| Interval | The slowest 1% | Cause |
|---|---|---|
| `scale_1000`, 0 to 30 s | 8 to 10 s in dispatch, 4 s for credits | Waiting for others. The leader's machine lost 30%. |
| `scale_1000`, from 45 s; the third column throughout | 8 to 45 s in visibility, all on one machine | A slower machine. It lost half of its time and was 2% idle, so its observer fell behind. From 75 s in the first column, the other 19 averaged 58 to 265 ms. |
| At 100,000 | 10 to 20 s in dispatch, 4 to 6 s for credits, 4 to 9 s at the site | Waiting for others: all 15 nodes had queues. |
| `scale_1000` again, 75 to 90 s | 6.8 s at the site, 4.7 s for credits | More work at the busiest sites, and slower machines: four nodes lost 45 to 60%, and their uploads waited 2.6 to 6.2 s. On seven others they waited under 0.2 s, but 2.2 s on one that lost 4%. |

## What stood in the way with credits, in order

1. **Coordination: credits leave the nodes idle.** At 100,000, two nodes that lost no time were 67% idle, while their uploads waited 2 s. In the
   fourth column, the leader was 40% idle and commits took 0.1 s, yet 32% were refused. The target is 100 ms above the *minimum* latency, and shard writes alone took 139 ms
   on average, so it probably takes the variation between machines for a queue. From 12 to 30 s, with a leader that lost 7% in both runs, a target of 100 ms accepted 45,600 a minute
   and 400 ms accepted 60,700, without a wait for credits. One pair of runs on different builds is too little to change the default.
2. **The leader's pipeline comes next, at 50,000 to 60,000.** With the target of 400 ms, commits rose to 0.5 s. The rate followed the leader's stolen time: 60,700 at 7%, 55,900 at
   17%, and 46,000 to 49,000 at 23 to 29%. Its machine stayed at least 16% idle, with the apply busy 31% of the time. The blocking stage was not measured. The first suspect is the prefetch,
   which verifies one block at a time and waits for its slowest thread: signatures are 0.85 ms a release, a quarter of the leader's profile.
3. **Coordination: overload still lowers the rate, and queues for seconds.** 100,000 offered gave 15% less than 70,000, against 36% before, on a slower leader. A site's window
   cannot fall below one upload, and 1,000 of those are a second of the nodes' work. Mean waits for credits were 1 to 2.6 s, where sites aim at 0.1.
4. **The tail: uploads stay on a slow node.** With the choice between two nodes, the nodes' mean waits for credits still ranged from 7 ms to 6.2 s.
5. **Less work at the storage nodes,** once they are busy. They use 40 ms a batch where the limit counts 18, and the rest is flat: lookups in Pebble 8.5%, the runtime 10%.
6. **Outside the load.** The first batches and the consensus fit of 1,000 sites took 272 s, and a client waits 300. While 1,700 sites calibrated, the leader changed once without a fault. The final reads got about 1,000
   statuses of sealed releases a second from a leader at 1.5 cores, which loads four tiles at a time.

Wrong guess: that a threefold faster apply would raise the rate. It shortened the commits, and the rate is now set by items 1 and 2.

## Separate machines, with permits and stripes

**Questions.** Permits have replaced credits, the leader commits in one round trip, and concurrent batches share a stripe. One machine
cannot run 1,000 sites or give each node its own disk, so only separate machines show: whether 40 of them now carry 100,000 batches a minute, and
what binds; whether they lose a region 80 ms away at 60% of that; and whether 30 small storage nodes give 2.5 times the rate of ten.

**Method.** As in [the results](../docs/results/scaling.md), which have each run's totals. It took 264 core-hours. The two sets of 40 machines
differed: on the second, even the readers, whose rendering had not changed, took 1.4 times the CPU time for a batch.

**The limit** of the storage nodes' 120 cores is about 300,000 a minute. It counts 24 ms a batch: inspection 5.9, Parquet 1.7, TLS and sockets 3.6,
disk 1.8, and the tunnel 11. The 150,000 batches of the first run thus need 30 s, and took 95, which is 3.2 times the limit against 4.2 to 4.8 with credits.
That run was not saturated until two nodes died. The leader used 5.5 of its 8 cores at 98,000, so it binds first, at about 140,000.

### Steps

`c23537c9`, 1,000 sites at 100,000 a minute. The first two columns are of 12 to 30 s, and the others are mean delays in ms.

| Step | p50, p90, p99, maximum | Half, 90% and all machines finished, ms | Two nodes down | After their return | `584f75e1`, two down | A region down | 2,000 sites |
|---|---|---|---|---|---|---|---|
| Sampling | 4, 8, 29, 167 | −2, 7, 27 | 6 | 5 | 7 | 5 | 11 |
| Dispatch | 5, 18, 63, 677 | 9, 33, 150 | 22 | 32 | 50 | 124 | 76 |
| Permit | 0, 0, 0, 46 | 12, 47, 150 | 54 | 116 | **1,177** | **940** | 161 |
| Upload | 17, 48, 163, 778 | 39, 71, 160 | 48 | 49 | 87 | 152 | 119 |
| Shard writes | 96, 152, 233, 402 | 116, 143, 198 | 252 | 222 | 358 | 396 | 252 |
| Registration | 57, 85, 192, 486 | 422, 548, 621 | **329** | **298** | 137 | 205 | **448** |
| Panel | 26, 61, 130, 371 | 521, 637, 662 | 72 | 65 | 78 | 167 | 124 |
| Verdict commit | 60, 87, 215, 483 | 777, 875, 941 | **332** | **291** | 125 | 204 | **466** |
| Visibility | 48, 120, **1,156**, 2,025 | 970, 1,030, 1,055 | 124 | 131 | 142 | 574 | 481 |

| Role, 12 to 30 s | User | Kernel, interrupts | Stolen | Disk wait | Idle, waiting for | CPU ms a batch | Computing, sending, disk, runtime |
|---|---|---|---|---|---|---|---|
| Leader | 49 | 20 | 1 | 0 | 29: the load | 6.9 with the followers | 71, 11, 7, 11 |
| Storage node | 30 | 21 | 3 | 1 | 43: the load | 27 | 64, 21, 7, 8 |
| Sites and readers | 26 | 14 | 2 | 0 | 58: the schedule | 17; readers 9.5 | Sites 73, 17, 1, 9 |

**Why the last were last.** Without a fault, 277 of the slowest 281 batches waited 1.7 s for visibility on one site machine, which lost a quarter of its time to
other guests. With two nodes down, they waited for permits.

### What stands in the way now, in order

1. **Lost nodes cost more than their share.** Every file must still survive seven failures, so two dead nodes of 15 lower k from 8 to 6 or 5, and a
   dead region to 3. The survivors sent 242 MB/s against 165, and shard writes took 2.5 times as long. They stayed 25 to 45% idle while uploads waited for permits. Whether the tunnel
   or the permits' latency target binds there was not measured. The streamed relay probably cut the commits of that phase from 330 ms to 137.
2. **A refit slows uploads.** Every node now computes votes, which cut the first fit of 1,000 sites from 272 s to 27. But at 75 s, and throughout the second loss of a region, refits took
   about two cores of each node. That region's rate fell to 35,000 a minute against 51,000, and permits waited over 4 s. A niceness of 10 in place of 5 did not prevent it. The probable cause is
   that permits take the fit for contention, and lower their latency target. A fit could pause while uploads wait.
3. **The leader,** with 2,000 sites: its machine was 15 to 28% idle at 58,000 to 92,000 a minute, and commits took 0.3 to 0.5 s. Storage nodes' polls of it timed out.
4. **Late nodes lower k,** also without a fault. On the second set of machines, nodes sent 200 MB/s at a lower rate, and between 37 and 334.
5. **Each node still catalogs and archives every batch.** At saturation, 30 small nodes took 18.3 ms a batch and ten took 15.4.

Wrong guess: that the leader's apply or the storage nodes' processors had limited the earlier runs. With much the same processors, the rate doubled once the credits were gone and a commit took one round trip.

The first run with a lost region cut its final reads short, and the checker then reported P2 and P7 for what it had not read. After a restart of all nodes, `cirrus-bench verify` read every batch and the
audit trail, and only the interrupted reads remained in the report. The runs with ten and thirty nodes did not finish their final reads. The power losses kept the page cache.

## Separate machines, with lost nodes

**Questions.** With two of 15 storage nodes down, or a region lost, uploads wait for permits beside idle processors. Does the permits' latency target bind there, or
a disk, or the slowest node's link? Does a refit slow uploads through the contention signal? Is `584f75e1` slower than `c23537c9` on the same machines? One machine
shares one disk and one run queue among all nodes, so it cannot tell. The rates in question need the same 40 machines.

**Answers.** [Late nodes](late-nodes.md) has the experiments. The slowest node's link binds, and writes that avoided it made more nodes late. The contention signal plays no part, and there was no regression.

**Method of the final runs.** As in [the results](../docs/results/scaling.md), at `4d01ef27`. These machines were slower than those of the experiments: a reader took 13.4 ms of CPU time for a batch against 9.1,
and a storage node 33 against 25. **The final `scale_1000` (87,300 a minute) is therefore below the unchanged build on the faster machines (91,200),** and says nothing about the change. The change's gain
rests on the alternating intervals. The power loss kept the page cache, but the lost nodes stayed down. The experiments took 265 core-hours, and the final runs 207.

**The limit.** At 33 ms a batch and 11 for the tunnel, the storage nodes' 120 cores allow about 160,000 a minute here, or 145,000 after the stolen time. `scale_1000` needed 1.7 times as long as that. The leader
used 4.1 of its 8 cores, and its machine was 27% idle.

### Steps

The first two columns are of `scale_1000` from 12 to 30 s. The others are mean delays in ms.

| Step | p50, p90, p99, maximum | Half, 90% and all machines finished, ms | Two nodes down | 2,000 sites | The same, two down | Three regions | One of them down |
|---|---|---|---|---|---|---|---|
| Sampling | 7, 26, 106, 774 | 3, 168, 3,777 | 11 | 15 | 13 | 8 | 9 |
| Dispatch | 17, 93, 212, 4,211 | 109, 498, 3,888 | 45 | 60 | 58 | 57 | 147 |
| Permit | 0, 22, 320, 1,822 | 451, 2,388, 3,915 | **464** | 37 | **1,612** | 23 | **1,742** |
| Upload | 62, 216, 464, 1,581 | 700, 2,446, 3,965 | 81 | 126 | 109 | 58 | 278 |
| Shard writes | 265, 451, 750, 1,319 | 965, 2,714, 4,249 | 358 | 293 | 307 | 301 | **783** |
| Registration | 118, 202, 771, 1,306 | 1,349, 2,850, 4,372 | 178 | 198 | 198 | 378 | 500 |
| Panel | 85, 195, 386, 839 | 1,539, 2,900, 4,445 | 100 | 139 | 121 | 181 | 261 |
| Verdict commit | 117, 204, 756, 995 | 1,917, 3,033, 4,531 | 167 | 186 | 189 | 410 | 487 |
| Visibility | 150, 2,441, **28,954**, 32,011 | 2,263, 4,661, 33,721 | 1,036 | 1,766 | 1,711 | 346 | 1,274 |
| Accepted a minute | 87,600 | | 82,100 | 113,600 | 82,500 | 57,900 | 45,700 |
| Median storage machine: idle; stolen, % | 25; 12 | | 16; 5 | 23; 7 | 25; 5 | 54; 14 | 8; 8 |

**Why the last were last.** From 12 s to the end, all but two of the slowest 1% waited for visibility on one site machine, whose observer was over 30 s behind. The worst site machine lost half of its time and was 4 to 8% idle.

### What stands in the way with late nodes skipped, in order

1. **A write needs nearly every node.** With two of 15 down it needs all the others, and with a region down all ten, or k falls to 2. Slow machines thus set the rate: six of the 15 lost 18 to 36% of their time, and a write took 290 ms where
   quieter machines took 100. Only a weaker promise than surviving seven failures, or more nodes for the same f, gives slack.
2. **The refit after a lost region.** The fitting node was in it, so its successor had no cached votes, and divided all 1,000 among the ten survivors 2 s after the loss. Their machines were 8% idle, and the fits took roughly two cores of each.
   The experiment's limit on a fit's processors was tried only with two nodes down, where it gained nothing. It should be tried here. Better still, the successor would hold a copy of the votes.
3. **Bytes with a region down.** At k = 3, each survivor takes a third of every file, or 140 MB/s, through a tunnel that costs it processors too.
4. **The site machines.** Each runs 50 or 100 sites, their readers and an observer of the whole log. With 2,000 sites, a quarter of the publishes were refused while permits took 37 ms and the median site machine lost 23% of its time.
5. **The leader,** with 2,000 sites: commits rose to 0.7 s when the two nodes returned, and the busiest coordinator's machine was 7 to 36% idle throughout.
6. **A batch costs more with more nodes.** At saturation, 30 nodes of 2 cores took 27.8 ms a batch and ten took 19.2. Their best intervals of 10 s accepted 75,400 and 31,500 a minute, and the median node lost 11 to 14% of its time.
   The 30 were offered up to twice their capacity, and refused 44%, also from the quieter half of those nearly equal sites.
