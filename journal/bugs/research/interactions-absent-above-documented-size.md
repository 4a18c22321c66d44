# Generators had no interactions at 1.4 times the documented size

**Found by** the independent check of 0.7.0 (a model). With 3,200 deaths and four columns, an interaction of 1.1 log odds was 0 in both views.

**Cause.** The threshold for pairs and their prior were tuned for the 820 pairs of a wide table, and applied to any. The manual also computed the threshold from
the whole budget, in place of the label's share.

**Fix.** The threshold falls with the root of the number of scores, and the pairs together keep the prior variance of a wide table. The manual has the right counts.

| Kept of the interaction by the view of six sites | Before | After |
|---|---|---|
| 4 columns, 16,000 rows (2,200 events) | 0 | 0.69 |
| 4 columns, 24,000 rows | 0 | 0.73 |
| 14 columns, 24,000 rows | 0 | 0.31 |
| 4 columns, 96,000 rows | 0.54 | 0.80 |

**Cost.** On 24,000 rows of Adult (Becker and Kohavi), one label model's AUC fell from 0.903 to 0.897, and that of the mean of ten rose from 0.914 to 0.915.
Tables of 20 numbers or more are unchanged, because [pairs cost them accuracy](../../site-label-model.md) below the threshold.

**Test.** `TestViewOfFewColumnsKeepsAnInteractionWith2300Events`: 0.01 before, and 0.72 after.
