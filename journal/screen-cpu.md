# The screen's share of a publish

## The problem

A lab batch cost the alliance 58 to 67 CPU ms, against a target of 40. In `ceiling_labs` at 12,000 batches a minute, the screen
took 15.4 of them: 6.6 for value pairs, 4.9 for the subgroup search, 1.8 for the rest of the inspection, and 2.1 at the six
validators. The aim was half of that at equal detection. **It was missed:** the same run now takes 11.6 ms, before the last row below. Both runs shared their machine.

## Each change's gain

Thread CPU time for inspection, window, summary and six scores, over that of 0.4.0 on the same batch in the same process: 768
batches of eight simulated sites, with AVX2, on a loaded AMD EPYC machine. Each row adds to the last. All but the last are single runs, which vary by 0.03.

| Change | Time | Results |
|---|---|---|
| A search that cannot be exhaustive makes a quarter of its visits; a vector comparison lists a value's rows | 0.80 | See the third row |
| A filter compares each two rows of a value, in 32 columns at once, before any histogram | 0.79 | The same |
| The majority class and windows get their visits back, but first count a sample of a value's rows. Summaries omit weak second findings, compute no bound below the best so far, and are parsed once. | 0.75 | The counts of 0.4.0 in 15 cells of three tables |
| A summary samples 192 rows of the batch, not 384: 28 kB in place of 39 | 0.71 to 0.75, in five runs | The spread of a log statistic stays at 0.19 |

The filter helps only the sites with an exhaustive search, which include the workload's busiest. In the workload, value pairs
fell from 6.6 ms to 3.8, and the validators from 2.1 to 1.2. On AVX-512 processors, the AVX2 kernel for pairs of bins is
a fifth faster than population counts, and is now used there too. Summary formats did not change, so releases mix freely.

## What failed

| Option | Result |
|---|---|
| Counters that count down from a limit, so that no scan follows (`d06845c`, removed by `145a8f9`) | 1.00. The branches and recounts cost what the scan had. |
| A quarter of the visits in the majority class | Common-label triggers on sepsis fell from 101 to 78 of 144. They hardly change a label rate, so their priority is low. |
| 8 seeds from 60 candidates, not 16 from 120 | About 0.06 less, but range triggers lost a point on average, and 3 in the worst cells |
| Row lookups in place of intersections for small subgroups, and listing rows without branches | 0.015 less together, for 40 lines. Not kept. |
| No exhaustive search at all | Not built. It would save about 1.5 ms, and pass any pair that is made by swapping cells (`joined_values`). |

We believed that windows were searched exhaustively. They are not: thinning makes the rare class a window's majority, so it gets
the majority's visits. An exhaustive window would cost about 2 ms a batch.

## The limit

No function now takes more than an eighth of the time. Counting each cell once takes 0.65 ms, pairs of bins 0.7, the index 1.0,
growing 20 seeds 1.3, and value pairs 3.8. The two losses above would together save only 2 ms more.

## Scans

One core took about 100 ms to decode, inspect and summarize a scan batch while its publisher waited. Blocks of 2,048 rows,
the classes and the independent checks now run on separate cores. Blocks have a fixed size, so no statistic depends on the number
of cores; they differ from those of 0.4.0 in the sixth digit.
On the same loaded machine, an inspection took 26 ms of wall time in place of 97, and 6% more CPU time (means of 40 batches).

A panic on a worker goroutine would have ended the storage node, which recovers only on the inspection's own. `parallel.RunTasks`
therefore raises it again in its caller.
