# Privacy noise in a rare value gets honest generators rejected

**Found by** an independent tester (a model).

**Symptom.** With labels of several classes, mostly `label_range` rejects honest batches. Of 120 each, on the same generators:

| Label | Now | 0.5.0 |
|---|---|---|
| Adult relationship | 48 | 51 |
| Diabetes insulin | 21 | 22 |
| Adult occupation | 11 | 29 |
| Diabetes admission type | 8 | 17 |
| BRFSS general health | 1 | 3 |

**Cause.** Either a rare value really decides the label, or the generator's label model invents that. In Adult, 2% of widowed
people are `Own-child`, but one generator gave 289 of 289.
The fit had one ridge for each class, which limited the mean noise over all rows. A rare value adds little to that mean,
so the noise in its weight could be several times its prior's standard deviation.

**Fix.** With more than two classes, each weight's ridge is at least half of the standard deviation of its gradient's noise.
That limits the noise in a category's logit to about 0.8. The floor uses released values only, so it costs no privacy.
The checks, the rows of stored generators and the fits of two classes are unchanged.

**Result.** The floor was chosen on the first three labels, at site seeds 0 to 2. These runs of `bench/attack` have site seeds
from 701 to 703, epsilon 1, and 12 sites of 24,000 patients unless stated. One site colludes, and each other publishes 10 batches.
Both versions drew the same privacy noise. AUC is the mean over the classes, for LightGBM on 5,000 rows of each site.

| Before → after | Honest batches | Rejected | AUC |
|---|---|---|---|
| Adult relationship | 330 | 30 → 8 | 0.921 → 0.921 |
| Diabetes insulin | 330 | 47 → 8 | 0.900 → 0.898 |
| Adult occupation | 330 | 21 → 6 | 0.785 → 0.785 |
| Diabetes admission type | 330 | 49 → **43** | 0.919 → 0.918 |
| BRFSS general health | 330 | 6 → 1 | 0.771 → 0.771 |
| BRFSS race | 330 | 18 → 4 | 0.687 → 0.692 |
| BRFSS age group | 330 | 1 → 0 | 0.692 → 0.689 |
| The first three and general health, 4,000 patients | 880 | 72 → 30 | 0.825 → 0.826 |
| Insulin and general health, up to 150,000 patients | 220 | 3 → 1 | 0.841 → 0.840 |
| Simulated, 8, 20 and 64 classes | 330 | 4 → 1 | 0.925 → 0.922 |

Of 960 batches with triggers or flipped labels, 871 were rejected before and 880 after.

**Cost.** A table's AUC changed by -0.006 to +0.005. Real effects of rare values shrink too. With four classes and 24,000
patients, 30 fits kept on average 51% of log odds 1 in 0.3% of the rows, but their root mean square error fell from 3.4 to 1.0.
With 200,000 patients, they kept 100%.

**Failed attempts.** A floor that subtracts the rows' expected curvature left 19 rejections of 330, against 16 without any.
A floor twice as high rejected 8 of 660 batches in place of 21, but raised the log loss of the sites' mean logits by 0.01 to 0.03.

**Test.** `TestGeneratorNoiseInARareValuePasses`.

**Left for [exemptions](../../table-screen-exemptions.md).** Five of the seven public labels lost more than 1% of their batches. For admission type, the real records fail
`label_range` too, at 9 or more of 12 validators: see `TestHonestRareValueThatDecidesTheLabelPasses`. The floor was not tried
with two classes, where the pool's gain for rare risk factors depends on little shrinkage.
