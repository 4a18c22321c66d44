# With many classes, equal hospitals rejected each other's batches

**Found by** the independent check of 0.5.0 (a model), in its poisoning tests.

**How it showed.** With 255 classes, 17% to 47% of honest batches were rejected. Calibration had hidden the rest: under the
new ceilings on thresholds, all were.

**Causes and fixes.** Each change is zero for two classes.

| Check | Cause | Fix |
|---|---|---|
| `label_noise` | A reference divides contrasts by a noisy class count. Among many, some are near 1 in place of 70, so the batch seemed to have lost a huge signal. | The count gets a margin. |
| `label_range` | A code that equals the label multiplies a rare class's odds by hundreds, and the reference's weights were shrunk to nothing. | The allowance uses a lower bound of the unshrunk rate, and expected odds have a floor. |
| `label_pair`, `label_deficit` | The worst of many classes is extreme by chance, and some class has the size of a trigger. | The evidence needed rises with the number of classes. |

Six sites of 40,000 patients, with seeds that chose no setting, before → after:

| Classes | 8 | 20 | 64 | 255 |
|---|---|---|---|---|
| Honest rejected, of 54 | 1 → 0 | 5 → 0 | 1 → 0 | 54 → 0 |
| Range trigger in 0.3%, of 6 | 6 → 6 | 6 → 6 | 4 → 6 | 6 → 2 |
| Half of the labels flipped, of 6 | 6 → 6 | 6 → 6 | 5 → 0 | 6 → 0 |

On BRFSS general health, with 5 classes and 12 sites, honest rejections fell from 15 to 0 of 300. Of 66 poisoned batches,
63 were rejected before and 62 after.

**Cost.** Flipped labels pass with 64 classes or more. The old rejections with 255 meant nothing, since every batch failed.

**Failed attempts.** Unshrunk weights in the risk model raised `label_deficit` to 245. A margin on the reference's energy as
well lost the flipped labels with 20 classes. A margin linear in the logarithm of the classes still lost 6 of 108 batches
on a cluster.

**Test.** `TestManyClassesPassAndTriggersDoNot`.
