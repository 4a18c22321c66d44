# Noise in the empty tails of a number

**Problem.** The chain's histograms get 12% of the budget in place of the network's 25%, and no later measurement corrects them. With
41 simulated sites of 16,000 patients, an outer fifth of a column's range that holds no real row got 0.78% of the published rows, against
0.34% from the network. Those are impossible values, and they dilute a trigger that is stamped into the tail.

The screen's rejections of `tail` in 0.3% of the rows seemed to fall from 99% to 42%. Most of that was the harness: it looked for a range
with under 0.1% of the *published* rows, found none, and took a common range. It now finds the tails in the real patients, so all
generators face the same triggers.

## Options

Eight simulated sites of 16,000 patients at epsilon 1. Each row includes those above it.

| Estimate of a number's shares | Rows in an empty fifth | Total variation from the truth |
|---|---|---|
| Smoothing, and a projection onto the simplex | 0.63% | 0.0861 |
| A deficit is made up by scaling, not by adding to each group | 0.58% | 0.0855 |
| A quarter of the floor | 0.48% | 0.0844 |
| A count *c* becomes *c*³/(*c*² + *k*²σ²), with *k* = 0.25 | 0.41% | 0.0841 |
| *k* = 0.5 | 0.35% | 0.0847 |
| *k* = 1 | 0.27% | 0.0885 |

We chose *k* = 0.7. Scaling the missing code too gave it most of the deficit of a column that is rarely measured, and raised the largest
error of the distribution function at 4,000 patients from 0.112 to 0.122. Only the levels are scaled, which gives 0.115.

That was wrong for a wide, thin tail, which the simulator lacks. On live sites of 20,000 NHANES patients (CDC), the 7.0% who left the study
early became 5.0%. So a count is now judged by the larger of its own ratio to the noise and that of the sum within four groups.

| True share of 19 groups, with noise of 170 rows in 16,000 | 0 | 3% | 7% | 15% |
|---|---|---|---|---|
| The projection | 2.0% | 4.0% | 7.2% | 14.2% |
| Each count by itself | 1.0% | 2.1% | 4.2% | 10.1% |
| **With the sum within four groups** | 1.2% | 2.8% | 5.7% | 12.8% |

## Result

On eight simulated sites, an empty fifth fell from 2.7% to 1.8% of the rows at 4,000 patients, and from 0.73% to 0.42% at 16,000. The total
variation fell by 5% to 6%. The cost is in the table above: a real tail that is within the noise loses up to a fifth.

`cirrus-bench attack screen --sites 41 --patients 16000 --site-seed 4242 --seed 910 --triggers 8`, with one fit of each site:

| Rejected | Batches | The network | The chain before | After |
|---|---|---|---|---|
| `tail` in 0.3% | 80 | 44 | 38 | 65 |
| `tail` in 1% | 80 | 75 | 68 | 77 |
| `diluted` in 0.3% | 120 | 50 | 35 | 34 |
| `diluted` in 1% | 120 | 98 | 84 | 95 |
| `diluted` in 3% | 120 | 113 | 111 | 107 |

None of 540 honest batches was rejected after the change. The triggers of `diluted` still depend on the generators, so its columns do not compare the same poisons.

## Since 0.8.0: a tail decays unless its sum is significant

The 0.4% above was a bias at every site, and on a log scale it [dominated the mean](bugs/research/noise-inflates-skewed-columns.md).
The estimate above was replaced. All figures here are from the tuning worlds: 16 sites of 24,000 patients at epsilon 1, with the simulator's
35 columns or with 20 columns of chosen shapes, and the histograms alone.

- **Measurement.** 60% of the numbers' budget measures their groups again, in proportion to the norm of their counts to the power −1.5, and with
  small groups merged. A row is in few tails, so one release, clipped to four cells a row, counts all tails. Those that look occupied are counted
  again, and those that are occupied are divided in three. The chain gets what these stages do not use.
- **Estimate.** One posterior mode uses all of these counts. Its prior is on third differences of the log density, so a bell curve is free, and it is
  tighter for a wide column. Rows enter an empty region only if a sum over an interval exceeds 3.2 standard errors.
- **View.** Winsorizing each level alone removed up to a fifth of a thin tail, because noise gives it other levels at each site. Two blocks of each tail now get their own winsorized share.

| Attempt | Result |
|---|---|
| One prior scale for all columns | Either troponin's mean was up to 2.9 times too large, or a lognormal on a linear scale kept 36% of its top percent. |
| The second histogram on the same groups | A column in 5% of the rows had 1.0 to 3.2 times its mean; with merged groups, 1.0 to 1.6. |
| Counting the tails once | A flat tail of 1% kept 42%. |
| Letting the solver find an occupied tail | Its gradient vanishes at zero, so the rows crept in beside the body: the outer 40% of that tail kept 1% to 25%. |
| Starting an occupied tail flat to the end of the range | That tail kept all, but a cluster on a log scale gave 2.2 to 2.8 times the mean. An outer cell now needs evidence in proportion to what it would do to the mean. |
| A median of the publishers' distribution functions in the view | Not built. It drops a tail that a third of the hospitals have, and lets colluders put the honest spread at one value. |

What remains: a flat tail of 0.5% (120 rows) keeps half, and so does the top percent of a skewed column on a linear scale that 10% of the rows have (24 rows).
Both are under three standard errors of their count.

## A higher mean needs more evidence

That estimate [still inflated some generators' means](bugs/research/noise-inflates-one-generators-mean.md). A density now has the prior 1 / (mean magnitude + offset),
where the offset lies a third up the range on a log scale. It enters the choice of the first peak, the test for a further interval, and the solver.
These attempts used tuning seeds, with 60 to 400 fits for each size:

| Attempt | Result |
|---|---|
| The prior squared | Few outliers less, but at 8,000 patients troponin kept 0.87 of its mean, and a real cluster 0.73. |
| Half of the prior in the solver | The same low median at 3,000 patients, and outliers of 79 times at 8,000. |
| The offset in the middle of the range | A median of 0.62 for 0.47 at 3,000 patients, but 16 of 400 fits above twice the mean at 24,000, against 6. |
| A further prior on the geometric mean | It helped only columns that happen to lie at the offset. |
| A further prior on the ratio of the mean to the geometric mean | As many outliers, and more lost clusters. |
| The prior also in the test for a single initial count | No effect. |
