# What a batch costs sites and readers

## Problem

In 0.4.0 a lab batch cost the sites 21 to 26 CPU ms, and readers of the consensus view 16 ms a file. The target for sites was 12.
A release ID must keep its rows and a view its files, so every change below gives the same bytes, which digests confirmed.

## Method

`perf record -e cpu-clock -g` on the 60 site processes during `main_job_labs`, seed 5, on 32 Zen 4 processors that other work
overloaded. Go's own profile includes the start, and misses the runtime's monitor thread. The kernel charged 2 to 5 ms a batch more
than `perf` sampled; we attribute that to context switches, of which there were 110 a batch, but did not confirm it.

## Profile and roofline, in ms a lab batch

| Item | Before, at 12,000 a minute | After, at 29,000 | Floor | Basis of the floor |
|---|---|---|---|---|
| Draws | 3.6 | 3.1 | 1.3 | 2.6 million, of 7 instructions each, at 4 a cycle |
| Sums of code tables | 1.9 | 1.5 | 0.8 | 1.4 million lines from the second-level cache, at 2 cycles |
| Levels of moved numbers | 1.7 | 0.5 | 0.2 | 640,000 lookups |
| Squares of the label model | 0.9 | 0.1 | 0.1 | |
| Labels, copies | 1.1 | 0.8 | 0.3 | |
| Hash, signature, upload | 1.3 | 1.3 | 0.9 | 0.7 MB at 1.6 GB/s, encrypted and copied twice |
| Six scores | 1.6 | 1.5 | 0.8 | Part of the gain is the smaller summary |
| Monitor thread | 1.45 | 0.3 | 0 | |
| Scheduler, collector, the rest | 2.5 | 1.5 | 0.3 | |
| **Sampled; charged** | **16.1; 21.5** | **10.6; 12.9** | **4.7** | |

## Changes

Sampling times are the fastest twentieth of 240 batches from 12 generators in turn, alternating with the previous step.

| Change | Own gain |
|---|---|
| Assembly for the levels' lookup | 2.3 → 1.1 ms for the transport |
| Assembly for the squares | 1.6 → 0.8 ms for the logits |
| Parents joined into bytes; two passes; scalar loads in place of gathers | AVX2: 3.4 → 2.5 ms, which is what AVX-512 took |
| Code tables read in order first | 0.3 ms |
| Two-class labels without branches | 0.1 ms |
| Timer slack of 0.5 ms, in every server | 1.1 ms at the sites |
| A summary scored by the goroutine that read it; collection at 150%, not 30% | Together about 1 ms; collection fell from 0.55 to 0.06 |
| Scans sampled on all cores, from random words drawn in advance | 120 → 25 ms of latency; no CPU time |
| Readers: the label model's pairs in 16-bit integers | 5.5 → 3.6 ms a file, against floats with AVX-512 |
| Readers: recycled row buffers | Not measured alone; page faults were a fifth of a scan file |

The slack also applies to the scheduler's 3 µs pause before it steals a goroutine, so it can add latency. Setting it on the
monitor thread alone needs a privilege.

## What failed

- **AVX-512 for the new draws** (`a9ef0c8`, removed in `d5446fd`): 5%. We expected a third, but the lookups wait for the cache.
- **No sequential read of a variable's table:** 3.5 ms, not 2.5. Prefetching the next table meanwhile gained 0.2 ms, and was dropped.
- **Summing 4 or 9 columns at a time,** to need fewer pages: no gain.
- **Multiplexing or session resumption:** not built. Once sites had a window and upload checks were batched, handshakes took 3.9% of
  the coordinators' and 1.4% of the storage nodes' time in an overloaded run, start included. A resumed session would also keep
  presenting a certificate that a rotation has replaced.
- **Cheaper scans:** not built. Of 138 ms, 69 are matrix products whose rounding defines the rows.

## Latency

The history gives three stages. For labs in `peak`, p50 and p99 were 43 and 95 ms to the acknowledgement, 20 and 141 to the verdict, and
7 and 53 until readable (one run, on a contended host).

- The verdict's median was the block interval: a release's own registration started the tick for which its scores then waited. An
  idle batcher now saves a few intervals.
- Its p99 was the first panel of each table at each node with each slow validator, which waited 100 ms, or 300 at first. A summary's
  least timeout is now 30 ms, and tables share what they learn.

## Runs

Seed 5, on which we tuned. Only the first row had an idle machine, without AVX-512, and it precedes the changes to readers, hedges
and batchers. The others shared 32 Zen 4 processors with other work, at load averages of 10 to 190, so they are no comparison.

| Workload | Accepted a minute | Refused | CPU ms: all, sites | Lab p50, p99 in ms | Scan p99 |
|---|---|---|---|---|---|
| `overload_labs`, 60,000 offered for 15 s | 37,544 | 31%, no quiet site | 39.2, 12.8 | Quiet sites: 749, 1,459 | |
| `main_job_labs`, 20 and 25 s | 28,818; 25,387 | 2.5%; 7% | 37.2, 12.9; 36.2, 12.4 | 409, ∞; 642, ∞ | |
| `main_job_labs`, five whole runs | 17,416 to 29,319 | 38% to none | 58, 20.3 to 41.5, 14.0 | At best 322, 1,462 | |
| `peak`, 50 s | 354 | None | | 48, 104 | 261 |
| `main_job_peak`, first 85 s | 714 | None | | 70, 384 | 683 |

On a dedicated machine whose host was contended, the code of the first row gave 16,692 a minute in `main_job_labs`, and a p99 of 213 and
615 ms in `peak` and of 868 and 1,279 ms in `main_job_peak`.

Both targets of `main_job_labs` are missed: 12 ms at sites, and a p99 of 0.5 s. In the two best whole runs, a calm second had a p90 of
100 to 300 ms. But the 300 readers start together, each with a schema to parse (5 ms), a model to decode (8 ms) and new memory to touch.
They take up to 10 cores for 2 s, and the p90 of the next 3 s is 0.9 to 1.6 s, which alone exceeds the slowest 1%.
