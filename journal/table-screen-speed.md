# Halving the cost of table screening

Partly superseded: for most batches, by [table-screen-summaries](table-screen-summaries.md).

## The problem

On AVX2-only Zen 3, 6.5 validators' scores took about 65 ms of a lab batch's 175, and the inspection 10 to
15 ms. Half of a score was the tally of 45,000 pairs of bins over all 20,000 rows.

The figures below are thread CPU times with AVX-512 disabled, on a loaded machine. Absolute times varied
by half between runs, so old and new code alternated on each batch in one process, and ratios are given.

## Options for the pairs

| Option | Estimate or result |
|---|---|
| Exact pruning after the rare class | Estimated: a typical pair is only ruled out after 60% of the majority rows |
| Carry-save population counts | Estimated: 6 operations a vector against 8 |
| Histograms of four columns' bins | Estimated: 180 cycles a row against 210 |
| Adding one-hot rows in nibble counters | Estimated: few operations, but bound by the second-level cache, and 1 MB more memory |
| Sample of all rows in proportion to risk, 10% of the batch | Built: 0.51 of the time, but misses rose from 66 to 118 of 420 on diabetes. Risk ratios do not multiply as odds ratios do, and the sample was too noisy. |
| **Local case-control sample** | A row's chance offsets its expected odds, so odds ratios are preserved and counts need no weights. About 6,500 rows. |

The sample only proposes. The best candidates are tallied on all rows, and so is every statistic.

Counts without weights allow a Four Russians kernel. A vector holds four rows of 32 sets, and one byte
shuffle intersects them with two other sets: 8 operations for 768 pairs of bits, where the weighted
kernel needs 24, and no horizontal sums. With AVX-512, the existing population count does the job.

## One score

Each row adds to the last. The search became stronger on the way (`table-screen-detection.md`), which
spent part of the gain. Changes within a row were not measured apart.

| Change | Time, against release 0.1.0 |
|---|---|
| Sample, new search; verify every candidate near the current cutoff (6,000 pairs of bins) | 0.95 |
| Large subgroups refine only within adjacent bins, and fewer times | 0.87 |
| Verify only the best 160 candidates; a kernel for ranges | 0.58 |
| 20 seeds, not 32; verify two extensions, not four; a smaller sample; `TZCNT` kernel | 0.50 |
| 16 seeds; histograms in assembly (3 instructions a cell, not 9) | 0.46 to 0.49 |
| Panels packed in assembly | 0.46 to 0.49 |

The last change removed a tenth of the profile, but its gain was within the noise of the ratio.

## The inspection

| Change | Time, against release 0.1.0 |
|---|---|
| Eight partner columns in one access; a vector scan against each code's limit in place of a branch a row; sparse columns first | 0.70 |
| Loading the eight codes as one word, on the guess that loads waited for stores | 0.75 |
| Both counting loops in assembly | 0.53 to 0.59 |

Those runs reused four perturbed batches a site. Of 810 weak exact triggers, the old code rejected 539 and
the new 538; the order of columns decides which of a pair's values is the first.

## Result

Milliseconds, the means of 100 new batches at each of three simulated sites, with the caches flushed
before each call:

| | Release 0.1.0 | Now |
|---|---|---|
| Score, AVX2 | 7.7, 10.3, 10.2 | 3.8, 4.9, 4.5 |
| Score, AVX-512 | 4.2, 4.6, 5.8 | 3.1, 3.4, 3.8 |
| Inspection with its window, AVX2 | 9.3, 12.0, 11.0 | 6.3, 8.2, 7.6 |

That is 28 to 40 ms less for each batch on this machine. No function takes more than a sixth of a score.
Counting the pairs is the largest; omitting each column's last bin would save a fifth of that.
