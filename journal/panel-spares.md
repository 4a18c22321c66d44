# Panel spares: delayed, with a memory and a budget

The leader no longer runs panels; see [panels at the storage nodes](panels-at-storage-nodes.md).

## Problem

With 3 paused and 3 slow sites of 60, about half of all six-member panels include one. Waiting for
it misses the p99 targets (0.5 s for labs, 2 s for scans). Inviting extra validators costs scoring,
the largest share of the CPU per batch.

## Simulation

`BenchmarkSimulatedLoad` drives the real scheduler in simulated time, five seeds each. A site scores
two batches at once, in 20 ms (labs) or 200 ms (scans). Latency is from registration to verdict.
"Peak" has the paused and slow sites and six that veto. "All slow" makes every score 20 times slower
after 10 s, at 2,000 releases a minute. "Overload" offers twice the capacity of 2,300 a minute.

| Option | Commit | Peak p99, labs / scans (ms) | Scores per release, healthy / peak | All slow: releases a minute | Overload: releases a minute |
|---|---|---|---|---|---|
| **Kept:** adaptive timeout, memory of away sites, token budget | | 72 / 1,067 | 6.0 / 6.8 | 1,982 | 2,188 |
| Three immediate spares, no memory | `9b49e8c` | 44 / 419 | 9.0 / 9.1 | 1,897 | 1,700 |
| Spares only after a timeout | `07e5441` | 260 / 1,661 | 6.0 / 6.8 | 1,962 | 2,171 |
| Fixed 300 ms timeout, no budget | `13bf30f` | 153 / 576 | 6.0 / 6.8 | 583 | 251 |
| Adaptive timeout, no budget | `fc81352` | 72 / 1,067 | 6.0 / 6.8 | 1,617 | 2,172 |
| Invite all 13 seats at the first failing score | `f8184b2` | 49 / 867 | 6.0 / 8.4 | 1,982 | 2,188 |

Each part's own gain:

- The memory cuts the lab p99 from 260 to 72 ms and costs no score.
- The adaptive timeout prevents a collapse. With a fixed one, overload ends at 55 scores per release,
  because every spare adds load and also raises the quorum.
- The budget matters only while the timeout is still adapting: after a sudden slowdown, 6.3 scores
  per release against 9.0, and a p99 of 2.9 s against 21 s.
- A contested panel invites only as many validators as could still decide it. The majority is the
  same as with all seats invited. It saves 20% of the scores at 60 sites and 33% at 600 (14.3
  against 21.3), and costs an extra round when a new invitation is needed.

## Real processes

`workloads/peak.json` cut to 60 s and 4 readers, alternating, on a 32-core AMD EPYC virtual machine
at load averages of 60 to 190. No run had a violation, a rejected honest batch or accepted poison.

| Option | Lab p99 (ms) | Scan p99 (ms) | CPU ms per batch, all processes |
|---|---|---|---|
| Kept | 174, 186, 196 | 839, 889, 957 | 365, 326, 299 |
| Three immediate spares | 120, 205, 201 | 499, 1,277, 786 | 420, 370, 312 |
| Only after a timeout | 312, 679, 352 | 968, 3,341, 1,127 | 347, 323, 303 |

Immediate spares are faster when cores are free, but cost 4% to 15% more CPU here and 50% more
scores on a healthy cluster. The targets are met without them.

## Fair admission

A fixed backlog limit cannot suit both 20 ms and 200 ms scores, so a site is refused by age: when
*limit* of its releases have waited 4 s. Each earlier pending release of the publisher defers a new
one by *step* in validators' queues. Under overload:

| Step | Limit | Median of the quiet half of the sites | p99 of all | Releases a minute |
|---|---|---|---|---|
| 0 (oldest first, `15d8b57`) | 8 | Some refused | 18.6 s | 2,183 |
| 1 s | 8 | 7.5 s | 18.3 s | 2,188 |
| 2 s | 8 | 1.2 s | 18.4 s | 2,204 |
| 4 s | 8 | 1.1 s | 23.3 s | 2,099 |
| 2 s | 4 | Some refused | | |
| **4 s** | **4** | 1.1 s | 15.1 s | 2,170 |

The first two tables used 1 s and 8.

## Wrong guesses

- "No quiet site is refused" seemed to be fairness. Quiet sites still waited 7.5 s, which showed
  only once their latency was measured apart.
- Overload first appeared to waste 10% of the scores on spares. Exempting validators that were busy
  but answering changed nothing (6.57 scores against 6.58). The waste came from the first seconds,
  while the backlog built up; after 30 s it is 3%. The test now measures from then on.
