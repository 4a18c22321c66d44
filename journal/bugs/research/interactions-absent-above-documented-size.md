# Generators had no interactions at 1.4 times the documented size

**Found by** the independent check of 0.7.0 (a model). With 3,200 deaths and four columns, an interaction of 1.1 log odds was 0 in both views.

**Cause.** The threshold for pairs and their prior were tuned for the 820 pairs of a wide table, and applied to any. The manual also computed the threshold from
the whole budget, in place of the label's share.

**Fix.** With fewer than 12 scores, which is about seven columns, the prior is up to 3.7 times as wide, and the threshold as much lower. The manual has the right counts.

| Kept of the interaction by the view of six sites, with four columns | Before | After |
|---|---|---|
| 16,000 rows (2,200 events) | 0 | 0.58 |
| 24,000 rows | 0 | 0.60 |
| 96,000 rows | 0.54 | 0.77 |

**A failed attempt** gave the pairs of any table the prior variance that a wide table's have together. It kept 0.73 with four columns, and 0.31 with 14. But validators took the
noise in those pairs for triggers. With ten sites of 30,000 rows resampled from Adult (Becker and Kohavi), and 6 to 12 seeds:

| Honest batches rejected | 0.7.0 | Wider priors | Now |
|---|---|---|---|
| All 15 columns | 0 of 288 | 14 of 288, with the first version of [steps](steps-lost-at-small-sites.md) | 0 of 432 |
| 7 columns | 3 of 864 | 21 of 864 | 0 of 864 |
| 5 columns | 0 of 432 | 14 of 432 | 1 of 864 |

So wider tables are unchanged, and there the manual was corrected. [Pairs cost them accuracy](../../site-label-model.md) below the threshold.

**Test.** `TestViewOfFewColumnsKeepsAnInteractionWith2300Events`: 0.01 before, and 0.62 after. That was one seed, and it fell under the test's 0.6 when a change of the
histograms drew other noise. Over 12 seeds the share was 0.59 both before and after that change. The test now requires a mean of 0.55 to 0.63 over five seeds,
and over half for each. Its target of 0.6 for each is expected to fail.
