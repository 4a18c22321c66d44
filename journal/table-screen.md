# What the table screen measures

Unless a line says otherwise, figures come from `cirrus-bench table-attack` with 60 sites, the real
generator at epsilon 1, and batches of 20,000 rows. Current results are in `docs/results/defenses.md`.
Later changes are in `table-screen-detection.md`, `table-screen-speed.md`,
`table-screen-common-outcomes.md` and `table-screen-many-classes.md`.

## The problem

The prototype screen could not be used as it stood, for three reasons:

- Its self scan and fine scan read the generator's junction tree and bins. No model may leave a site.
- Its reference protected one row, and assumed 40,000 or more held-out patients. At 5,000 patients
  with two rows each and epsilon 0.1, the noise in one cell (about 700) is as large as the whole
  positive class.
- Its statistics were log-likelihood ratios, which grow with the number of rows. A moderate honest
  difference over 2,000 rows outscores a pure trigger in 60.

## Options dropped in the prototypes

| Option | Result |
|---|---|
| Mean two-way distance to held-out data | 0 of 156 harmful poisons rejected |
| Train on the batch, test on held-out data | 8 of 156 |
| Density against a private reference | 0 of 156; honest batches exceeded empty cells 200-fold |
| Accumulating the label scan over batches | Honest generator error accumulates too |
| Counting duplicate rows | Honest batches held up to 133 equal rows |
| Subgroup scan with likelihood ratios | 94 of 156; thresholds frozen on diabetes rejected 25% of honest sepsis batches |

## Decisions

**Bound the effect size.** Each statistic is a lower confidence bound on an odds ratio or a share
ratio. The floors then transfer: one set serves four tables, and batches of 3,000 to 100,000 rows.

**Compare a subgroup with its neighbors.** The neighbors are the rows that fail exactly one condition.
Honest risk factors raise their label rate too, so a useless reference degrades into a reference-free
test. On the simulator at epsilon 0.1, the first version's largest honest subgroup statistic was 3.3,
and the smallest for a 2% backdoor 24. This also made a one-shot naive Bayes reference sufficient. The
prototype's eight rounds of private logistic regression were not built.

**Infer no structure.** Every generator draws a value within its bin independently, so the exact-value
checks compare a value with the values next to it, whatever the bins were.

**Refine ranges to single levels.** The first search (`aca9beb`, replaced by `29876fc`) refined over
16 bins. On the simulator it caught 1 of 6 batches with a two-column range trigger in 0.3% of the rows,
because a 2% range drowns in a 6% bin. Refining to single levels caught 37 of 40 (other triggers, and a
threshold of twice the honest 90th percentile).

Tuning on diabetes, 240 triggers in 0.3% of the rows, one validator, that same threshold rule:

| Change | Caught |
|---|---|
| None: 8 bins, 32 seed pairs, 3 + 1.5 nats per condition | 237 |
| 6 or 12 bins | 237, 233 |
| 12 or 80 seed pairs | 234, 235 |
| Seeds must exceed their main effects by a factor of 1.5 | 230 |
| Main effects capped at 1.3, not 2 | 231 |
| 6 + 3 nats per condition | 232 |

## What went wrong

| Finding | Cause | Change |
|---|---|---|
| Honest Adult batches reached 39 on `window_value_pair` (floor 4) | Zero capital gain is 92% of the rows and rightly unlike its neighbors | Values in over 20% of the rows are exempt: at most 1.2 at epsilon 1. Switching from odds to shares, tried first, changed nothing. |
| **Frozen at `9bfc5d7`, the first sepsis run rejected 3.5% of honest batches, and 100% at one site.** It rejected 97.6% of 0.3% edits, but only 67% when the colluders inflated the calibration. | The next two rows | |
| Sporadic `value_pair` failures at four sites | 8 to 13 rows that share two rarely ordered tests, against an expected count below 1 | A least expected count of one in 4,000 rows of the class |
| The three youth sites failed constantly | The test's own fault: resampling made up to 1,517 copies of one patient, which is a backdoor | At most 20 expected copies. With both changes: 1.3%, and 70% at one site. |
| That site, a single-sex hospital, still failed | A cell of 20 to 40 rows with 85% positives | Raising the floors of `label_range` and `label_pair` from 8 to 12 and 10 gave 0.9%, and 47% at the site. Discounting subgroups with fewer hits than 0.3% of the batch gave 0.07%, and 4% at the worst site, with a pair floor of 9. It gave up range triggers in 0.1% of the rows (3% to 36% before), and lowered detection at 0.3% from 91% to 86% on BRFSS. |
| `label_signal` reached 0.87 between the two sepsis hospitals | The reference's own signal was overestimated from 4,000 patients | A lower bound on that signal: at most 0.48. Such a reference often cannot see inverted labels, so `label_share` was added. |
| Windows missed a planted pair | The search visited the spikiest values first, and privacy noise makes honest histograms spiky | Windows are searched exhaustively, and suspicious pairs are extended to triples |

Sepsis thus stopped being a held-out table after its first run. BRFSS replaced it: the whole table had
served in one early check of the floors, but no setting was chosen from its 60 sites' results.

## Speed

One core, 20,000 rows of 35 columns, five alternating runs on a busy 32-core AMD EPYC virtual machine,
in milliseconds. Each row adds one change.

| Reference check | Best | Median | Worst |
|---|---|---|---|
| Prototype label scan, 30 columns | 14 | | 18 |
| Rows sorted by label and risk, so one multiplication tallies a 64-row word; portable Go | 15.7 | 16.2 | 17.0 |
| AVX-512 kernels for building and intersecting the sets | 4.8 | 5.1 | 5.3 |
| One-column ranges from histograms, not rows | 4.0 | 4.5 | 5.6 |
| One column's sets kept in the first-level cache | 3.5 | 3.6 | 4.4 |
| Four columns per pass when counting and scoring | 3.2 | 3.3 | 5.1 |
| Gather in place of scatter; confidence bounds only when they can win (no gain) | 3.4 | 4.0 | 4.7 |
| Fused 52-bit multiply-add; last bins by subtraction | 2.9 | 3.4 | 4.3 |

| Inspector, window included | Best | Median | Worst |
|---|---|---|---|
| Prototype self and fine scans, 30 columns, no window | 33 | | 39 |
| Row-major counts, walked twice | 10.7 | 11.5 | 12.8 |
| Counting sort, one walk, each pair once | 6.4 | 7.0 | 7.4 |
| With triples | 6.3 | 6.8 | 7.7 |

The roofline of the reference check is about 1 ms: 1.4 million vector steps for the pairs, and three
scalar passes over 700,000 cells. No function now takes more than a fifth of the time. Thinning the
majority class before the pair search would save about half a millisecond, but weakens the search, and
was not built.
