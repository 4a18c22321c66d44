# Retraining marked honest scan generators as outliers

**Found by** an independent tester (a model), before the release of 0.6.0: `honest-generators-marked-outlier`.

**How it showed.** Six honest sites of 5,000 patients trained six times. Half of their generators were marked `outlier`, for which the
guide advises a recall.

**Cause.** [An earlier fix](honest-scan-generators-marked.md) divided a generator's energy by that of whole sites, which have more
rows and average the privacy noise of their generators.

**Fix.** Both ratios of a deviation compare generators with generators. Each site contributes its largest energy, so more generators
give it no more influence. Exclusion still compares whole sites.

Marked honest generators, in eight pools of six sites with 5,000 patients for each row. All three programs scored the same rows,
from sites and a seed that no setting was tuned on. Pools share some generators.

| Generators of each site | Generators | 0.5.0 | Before | Now |
|---|---|---|---|---|
| 1 | 48 | 14 | 4 | 4 |
| 2 | 96 | 30 | 21 | 12 |
| 4 | 192 | 56 | 81 | 14 |
| 6 | 288 | 48 | 132 | 19 |
| 6 at one site, 1 at the others | 88 | 20 | 4 | 4 |
| 6 at three sites, 1 at the others | 168 | 29 | 23 | 10 |

**Cost.** Poisoned generators score lower too. With four generators a site and a mislabeled patch in 5% of one generator's rows, its
lowest score in eight pools fell from 4.3 to 2.3; 0.5.0 gave 1.5. Noisy generators at most sites hide more.

**Still open.** Privacy noise alone gives some generators of small sites a score of up to 10, with or without retraining:
`TestHonestGeneratorsOfSmallSitesAreNotOutliers`. So the find, which fails at any mark, still fails: it marked 1 of 36 and 3 of 24 in
two runs, and 2 of 6 in its control, which does not retrain.

**Test.** `TestRetrainingMarksOnlyAPoisonedGenerator`.
