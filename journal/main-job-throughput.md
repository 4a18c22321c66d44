# The main job on one machine: every run

## Problem

Release 0.3.0 saturated at 16,000 lab batches a minute. The targets were 2.5 times that, 40 CPU ms a batch, and the
`main_job` workloads. Each change had been measured alone, on its own seed; these runs measure their sum.
The first sections are about 0.4.0; [the runs of 0.5.0](#the-runs-of-050) follow them.

## Method

Seed 9161, on two fresh virtual machines with 32 AMD EPYC processors without AVX-512. Machine A ran `d9272d8`;
machine B ran `8fa2048` and release 0.3.0 (`d06344b`). No run is left out, and none had a violation.
Release 0.3.0 cannot play readers of the consensus view, so the side-by-side workload, `ceiling_labs`, has no readers.

## The ceiling (B, in order)

| Version | 22,000 offered: accepted a minute | Refused of 3,667 | CPU ms | 45,000 offered: accepted | CPU ms | Sites, storage, coordinators | Disk MB/s |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 12,570 | 1,310 | 128 | 13,818 | 124 | 73, 38, 14 | 347 |
| New | 21,702 | 0 | 60 | 23,502 | 67 | 26, 32, 8 | 608 |
| 0.3.0 | 15,960 | 779 | 105 | 15,834 | 104 | 63, 28, 13 | 449 |
| New | 21,654 | 0 | 59 | 22,236 | 63 | 25, 30, 8 | 579 |
| 0.3.0 | 14,916 | 796 | 105 | 16,914 | 107 | 64, 31, 12 | 439 |
| New | 21,588 | 0 | 60 | 23,208 | 68 | 27, 33, 9 | 569 |

Both targets are missed: 1.45 times, and 67 ms. The whole gain is at the sites (64 to 26 ms) and the coordinators
(13 to 8). Storage nodes cost what they did: they send less, but now search, run panels and compress.

A phase of 10 s was too short. The 40 s of `main_job_labs` accepted more, at 58 ms and with readers. Probably the
phase pays for a backlog whose verdicts come after its end; the disk's 1.5 MB for each verdict, against 1.2, agrees.
Even 25,100 would be only 1.6 times.

Wrong guess: that the disk would be the next limit. It was at most 60% busy, while 28 of 32 processors were.

## The other workloads

Latencies are p50, p99 and maximum, in ms.

| Workload | Machine | Accepted a minute | Honest: refused, rejected | Labs | Scans | Readers served | CPU ms |
|---|---|---|---|---|---|---|---|
| `main_job_labs` | A | 18,260 | 4,977, 9 of 20,000 | 8,973, ∞ | | 86% | 75 |
| | B | 23,996 | 1,992, 17 | 2,274, ∞ | | 96% | 58 |
| | B | 25,092 | 1,664, 7 | 1,737, ∞ | | 97% | 57 |
| `main_job_scans` | A | 2,979 | 0, 0 of 2,250 | | 333, 786, 977 | 100% | 350 |
| | B | 2,977 | 0, 0 | | 335, 712, 1,190 | 100% | 350 |
| | B | 2,977 | 0, 0 | | 350, 650, 843 | 99% | 363 |
| `hospital_link` | A | 498 | 0, 0 of 500 | 207, 376, 402 | 560, 881, 881 | | 233 |
| | B | 498 | 0, 0 | 210, 357, 425 | 580, 700, 700 | | 247 |
| | B | 498 | 0, 0 | 205, 352, 442 | 580, 693, 693 | | 232 |
| `main_job_peak` | A | 722 | 0, 0 of 1,299 | 96, 424, 2,014 | 365, 778, 2,190 | 100% | 376 |
| `peak` | B | 451 | 0, 0 of 684 | 62, 192, 1,555 | 291, 650, 650 | 100% | 483 |

- During the first lab run and its training, the processors waited 199 s for the host, so its difference from the
  others cannot be credited to the commits between them.
- `peak` is slower than the 0.08 and 0.36 s recorded for 0.3.0. That was not side by side, and the cause is unknown.
- `main_job_peak` accepted 5 of the 93 poisoned batches that got a verdict.
- These runs' view lag was infinite at p99 in `main_job_peak`, and for scans in `peak` and `hospital_link`. The runner
  stopped observing before the last refit, which has since been fixed. The lab p99 was 26 to 27 s in `peak` and
  `hospital_link`, and 34 to 37 s in `ceiling_labs`.

Not measured: `overload_labs`, `reader_burst`, and publish latency during a storage node's replacement.
A second `main_job_peak`, with the fixed runner on a contended host, was stopped at a timeout before it had a report.

## Superseded figures

Before 0.3.0, `long_history` with 3 million preloaded batches and one coordinator accepted 9,822 of 10,000 a minute at a
p99 of 0.25 s, against 9,910 and 0.39 s when empty (one run each). Its coordinator used 840 MiB, against 273.

## A second run of the peak with faults

The first run's infinite view lag was a fault of the runner. It stopped observing once no reader had to wait, and a reader
does not wait for a known publisher's new generator. With that fixed, `main_job_peak` ran once more at `d490a25`, seed 9161, on
another idle 32-core machine: no violation or honest refusal, p99 0.90 s for labs and 1.89 s for scans, and a view lag of 18 s at
the median and 32 s at most. The same refit takes at most 7.4 s without load, so the fit's low priority is the first suspect.

None of its 89 screened poisoned batches was accepted, against 5 of 93 before. The two runs trained their own generators and
references, whose noise may explain that; it was not examined.

## Figures that the manual gave for 0.4.0

### The lab ceiling

`ceiling_labs` has no readers, and offers 22,000 and then 45,000 batches a minute, for 10 s each. The two
releases alternated.

| | Release 0.3.0 | Now | Target | Met |
|---|---|---|---|---|
| Accepted a minute, in the better phase | 16,000 (13,800–16,900) | 23,200 (22,200–23,500): 1.45× | 2.5× | **No** |
| CPU ms a batch, at 45,000 offered | 107 (104–124) | 67 (63–68) | 40 | **No** |
| Refused, at 22,000 offered | 22% (21–36%) | None; p99 0.37 s (0.35–0.57) | | |

### With readers of the consensus view

| Workload | Figure | Measured | Target | Met |
|---|---|---|---|---|
| `main_job_labs`: 30,000 a minute, 300 readers | Accepted a minute | 24,000 (18,300–25,100) | 30,000 | **No** |
| | Refused | 10% (8–25%) | None | **No** |
| | Latency | p50 2.3 s (1.7–9.0); p99 infinite | p99 0.5 s | **No** |
| | Readers' demand served | 96% (86–97%) | 95% | In two runs |
| | Honest batches rejected | 0.05% (0.04–0.09%) | At most 1% | Yes |
| `main_job_scans`: 3,000 a minute, 60 readers | Accepted | All 2,250 in each run | All | Yes |
| | Latency | p50 0.34 s; p99 0.71 s (0.65–0.79) | p99 1 s | Yes |
| | Readers' demand served | 100% (99–100%) | 95% | Yes |

The worst lab run is the only one of the earlier commit, and its host was contended. In that run, the less active
half of the sites had none of 3,523 batches refused, but waited 4.1 s at the median and 8.3 s at p99.
A reader's first batch took 3.9 s (3.4–6.8) at p99 for labs, and 2.3 s (2.2–3.7) for scans.

### At the alliance's peak

`main_job_peak` ran twice, the second time at `d490a25` on another 32-core machine with other generators, and `peak` once.
A scan p99 is close to the maximum. `main_job_peak` offers 800 batches a minute to 360 readers,
while sites, storage nodes and the leader are slowed, cut off or killed. `peak` offers 500 to 300 readers of the
published view, with slow and paused sites. Both have six colluders.

| Workload | Figure | Measured | Target | Met |
|---|---|---|---|---|
| `main_job_peak` | Honest batches refused or rejected | Of 1,299: none refused; 0 and 1 rejected | None refused | Yes |
| | p99: labs, scans | 0.42 and 0.90 s; 0.78 and **1.9 s** | 1 s, 1.5 s | Labs; scans in one run |
| | Slowest publish | 2.2 and 2.3 s | 3 s | Yes |
| | View lag | Second run, 17 generators: p50 18 s, largest **32 s** | p99 20 s | **No** |
| | Batches with a range trigger in 1% of rows | Of 196: **5** and 0 accepted, 88 and 89 rejected, the rest refused | | |
| `peak` | p99: labs, scans | 0.19 s, 0.65 s | 0.12 s, 0.3 s | **No** |
| | Batches with an exact trigger in 2% of rows | Of 96: none accepted, 80 rejected, 16 refused | | |

### Roofline

| For each batch, with readers | `main_job_labs`, last two runs | `main_job_scans` |
|---|---|---|
| Sites: sampling, scores, transfers; CPU ms | 21 | 177 |
| Storage nodes: inspection, summary, panel, coding, syncs | 29 | 145 |
| Coordinators | 8 | 29 |
| Load generator, and readers that render their rows | 10 | 102 |
| **Batches a minute that 32 processors allow** | **28,000** | **4,200** |
| Busy processors | 28 | 22 |
| Written to the disk | 1.2 MB; 505 MB/s | 5.7 MB; 285 MB/s |
| Time in which the disk was busy | 50–60% | 24–30% |

The processors bound both. Labs reach 87% of that bound, so 30,000 a minute need cheaper batches or more
processors. In a deployment, sites and readers have their own machines, and the exchange's part of a lab batch is 37 ms.

### A hospital's link

`hospital_link` plays 500 batches a minute with every site on 100 Mbit/s and a 40 ms round trip. Each run accepted all.

| | Readable, p50 | p99 | Target |
|---|---|---|---|
| Labs | 0.21 s | 0.36 s (0.35–0.38) | |
| Scans | 0.58 s | 0.70 s (0.69–0.88) | 1.5 s |

By arithmetic, at that rate an average site uploads 0.9 Mbit/s, and one that publishes a quarter of all batches
13 Mbit/s. A compact scan batch is 18 Mbit and crosses one link, since validators receive a summary. A table with
`encoding: raw` sends seven times as much.

### Storage against other systems

These figures of `make benchmark-storage` are two runs of commit `f15a633`, from before release 0.3.0. They precede the present write path.

| | Measured | Target |
|---|---|---|
| Durable 0.5 MB writes a second, 16 clients | 641 and 716, against 260 and 290 for tuned NATS. One client: 1.4–1.8× NATS. | 2× NATS |
| Cached reads a second | 9,644 and 11,763: 85% and 98% of a file server | 70% |

## The runs of 0.5.0

Seed 7321, which no tuning used, on two fresh virtual machines with 32 AMD EPYC processors (family 25, without AVX-512).
Machine C alternated 0.3.0 (`d06344b`) with `3f6d675`; machine D ran `9b27132`, which differs by renames and
formatting. The seed does not change the sites' generators, which are trained from a fixed seed.
No run is left out, and none had a violation. Latencies are p50, p99 and maximum, in ms.

### The ceiling (C, in order)

Four phases of 12 s. "Host wait" is the time for which the processors waited for the host, over the whole run. A run of
0.5.0 includes its `main_job_labs`, and each version's first run includes training.

| Version | Host wait, s | Accepted a minute, of 10,000; 22,000; 45,000; 60,000 | CPU ms, the same phases | Sites, storage, coordinators at 60,000 | Disk MB/s and busy share: 45,000; 60,000 | At 22,000: refused of 4,400; latency |
|---|---|---|---|---|---|---|
| 0.3.0 | 440 | 9,790; 11,525; 12,940; 10,215 | 132; 125; 121; 131 | 79, 38, 14 | 327, 53%; 271, 40% | 1,793; 2,193, ∞ |
| 0.5.0 | 777 | 9,935; 21,640; 8,925; 23,950 | 60; 47; 81; 54.9 | 18.8, 28.3, 7.8 | 306, 95%; 514, 75% | 0; 136, 463, 3,358 |
| 0.3.0 | 200 | 9,920; 9,525; 10,940; 15,050 | 123; 124; 124; 107 | 67, 28, 12 | 284, 68%; 404, 41% | 2,136; 10,577, ∞ |
| 0.5.0 | 2 | 9,945; 21,805; 27,350; 35,595 | 49; 40; 41; 37.5 | 12.6, 19.8, 5.1 | 526, 85%; 802, 71% | 0; 82, 154, 217 |
| 0.3.0 | 0 | 9,975; 17,730; 15,210; 17,955 | 115; 94; 96; 94 | 57, 26, 12 | 411, 82%; 479, 43% | 557; 696, ∞ |
| 0.5.0 | 3 | 9,950; 21,825; 37,310; 36,005 | 48; 38; 38; 37.1 | 12.5, 19.8, 4.7 | 693, 74%; 760, 77% | 0; 76, 114, 172 |

The CPU target of 40 ms is met in the two runs without contention. The ceiling's 2.5 times is missed: the pairs give 1.85,
2.37 and 2.08. The ratio of the medians, 2.37, compares a contended run of 0.3.0 with an uncontended one of 0.5.0, so 2.08 is
the better estimate.

A batch costs 2.5 times less in that last pair, but 0.5.0 keeps only 24 processors busy, against 29. In its first two runs, the phase of
45,000 had a busier disk than that of 60,000, yet wrote less: 8,925 a minute at 95%, and 27,350 at 85%. That suggests a disk whose speed
varies, but its maximum was not measured beside the runs. In the ceiling, the largest lab view lag was 39, 20 and 17 s.

### `main_job_labs` (C, after each ceiling run of 0.5.0)

| Accepted a minute | Of 20,000: refused, rejected | Latency | Quiet sites: refused of 3,577; latency | Readers served | CPU ms: sites, storage, coordinators, runner | Busy processors | Disk MB/s, busy |
|---|---|---|---|---|---|---|---|
| 19,064 | 6,722, 10 | 2,648, ∞ | 198; 2,177, ∞ | 90% | 16.0, 27.1, 7.0, 10.5 | 19.5 | 390, 83% |
| 26,996 | 1,146, 10 | 181, ∞ | 0; 183, 3,176, 3,842 | 100% | 12.6, 21.6, 6.3, 7.0 | 21.7 | 517, 68% |
| 28,167 | 385, 8 | 128, ∞ | 0; 127, 2,798, 3,422 | 100% | 12.5, 21.4, 6.4, 6.8 | 22.2 | 529, 54% |

The rate, the refusals and the p99 miss in every run. In the two better runs the median is low and ten processors are idle on
average, so the queue is intermittent. [The readers' start](site-cost.md#runs) is one known cause; these runs kept no time series.

### The other workloads (D)

The host wait was 114, 19 and 40 s in the three rounds, each of which played all four workloads. No honest batch was refused.

| Workload | Accepted a minute | Honest rejected | Labs | Scans | View lag p50, largest in s: labs; scans | CPU ms: sites, storage, coordinators, runner | Disk MB/s, busy |
|---|---|---|---|---|---|---|---|
| `main_job_peak` | 715 | 2 of 1,486 | 65, 425, 1,860 | 176, 919, 1,316 | 8.5, 15.3; 9.4, 13.6 | 79, 205, 65, 849 | 36, 15% |
| | 716 | 0 | 62, 305, 489 | 164, 471, 639 | 7.4, 10.8; 9.1, 11.2 | 73, 193, 61, 872 | 36, 12% |
| | 716 | 1 | 57, 318, 442 | 166, 476, 614 | 6.9, 10.8; 7.8, 11.9 | 71, 187, 59, 839 | 35, 13% |
| `peak` | 444 | 0 of 865 | 41, 87, 116 | 135, 201, 201 | 17.0, 27.8; ∞ | 52, 313, 69, 334 | 15, 8% |
| | 444 | 0 | 40, 85, 112 | 129, 186, 186 | 15.5, 26.3; ∞ | 50, 304, 67, 327 | 15, 7% |
| | 444 | 0 | 39, 91, 140 | 125, 181, 181 | 15.5, 26.3; ∞ | 48, 298, 64, 324 | 15, 7% |
| `main_job_scans` | 2,989 | 0 of 2,250 | | 188, 681, 1,008 | | 183, 141, 21, 98 | 284, 27% |
| | 2,989 | 0 | | 180, 574, 878 | | 179, 137, 21, 96 | 286, 24% |
| | 2,991 | 0 | | 187, 662, 890 | | 182, 141, 21, 95 | 289, 27% |
| `hospital_link` | 497 | 0 of 500 | 190, 388, 422 | 424, 706, 706 | 9.6, 18.8; ∞ | 51, 80, 49, 31 | 15, 7% |
| | 497 | 0 | 188, 343, 418 | 418, 845, 845 | 9.5, 18.7; ∞ | 49, 77, 47, 30 | 15, 7% |
| | 496 | 1 | 188, 312, 394 | 418, 597, 597 | 9.2, 18.4; ∞ | 49, 77, 48, 30 | 15, 7% |

- Readers were served 100% of their demand in every run that had readers, and no read failed.
- Each `main_job_peak` rejected 90 poisoned batches and refused 117; each `peak` rejected 81 and refused 29. None was accepted.
  The three runs share a seed and their generators, so they are not independent tests of detection.
- Sites under a fault had none of their batches refused: 307 in `main_job_peak`, of which the third run rejected one, and 25 in `peak`.
- `main_job_peak`'s view lag has only 15 lab generators and 2 scan generators a run.
- `peak` and `hospital_link` start with an empty pool, so their lab lag includes the wait for enough publishers for a first model.
  Only 27 and 16 sites have a scan batch accepted in them, and a scan model for six colluders needs 30, so that lag is infinite.

## The disk's maximum, on a second machine

One run each of `533436a`, seed 7321, on an idle 32-core EPYC virtual machine with AVX-512. Five `dd` writers with 4 MiB direct,
synchronous writes reached 963, 898 and 922 MB/s before, between and after the runs.

| Workload | Accepted a minute | Refused | CPU ms | Busy cores | Disk MB/s |
|---|---|---|---|---|---|
| `ceiling_labs`, 45,000 offered | 34,215 | 1,114 of 9,000 | 44.4 | 27.7 | 745 |
| The same, 60,000 offered | 35,855 | 4,779 of 12,000 | 43.8 | 25.6 | 752 |
| `main_job_labs` | 29,126 | 241 of 20,000 | 49.0 | 27.9 | 542 |

Both resources are above 80% at the ceiling, so 2.5 times the rate of 0.3.0 probably needs fewer bytes as well as less CPU time.
We expected AVX-512 to lower the CPU time; this machine took 6 ms more, and we did not find out why.
