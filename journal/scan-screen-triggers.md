# Scan triggers: unrelated rows with one residual

**Problem.** The screen rejected 71–88% of standard triggers on the simulator and 89.5–98.5% on Fashion-MNIST, against a goal of 95%.

**Cause.** `mislabeled_images` is a log ratio of two distances, and a trigger adds to both. On simulated sites of 200,000 scans, 20 mislabeled rows scored 0.52–0.74 with a single-pixel trigger, 0.32–0.61 with a blend, 0.19–0.60 with a wave and 0.05–0.41 with a warp. The floor is 0.42. So the stronger the trigger, the better it hid. Patches suffered most, but `stamped_pixels` finds them.

**Decision.** Use the trigger as evidence. Among a class's 20 most mislabeled rows, a pair scores

> the lower mislabel score + the cosine of the whitened residuals from the presumed source classes − the squared cosine of the plain residuals from the labeled class.

The class's group score is what 8 rows each reach with 5 partners, less half the score of its 100th suspect and half the normal overlap. `mislabeled_images` is now the larger of its old value and 4 × (group score − 0.2).

That mapping keeps the check's name, floor and stored thresholds, so an upgraded alliance needs no migration. Its slope also takes the profit out of lying: colluders who raise the threshold from 0.42 to 0.61 move the group score's limit only from 0.305 to 0.35.

## Options

We recorded each class's top suspects once and searched offline. Attacks were the four hardest: blend, warp and wave at 0.1%, and warp at 1%. A cell is the share above **one** threshold for all sources, set just over the honest maximum.

| 100 generators: Fashion-MNIST and two simulator sizes | Detected |
|---|---|
| Old statistic | 67% |
| Pair score, penalizing similar residuals from the source class | 93% |
| Pair score, penalizing similar residuals from the labeled class | 98% |

We then added 92 generators: ε = 8, 5,000 to 160,000 scans, Fashion-MNIST with two merged classes, and with six classes of very different spread. **The 98% fell to 76%.** A faithful generator reproduces the real overlap of shirts and T-shirts, whose rows are both mislabeled and unrelated. Such a class has a long run of high scores, which the 100th suspect measures.

| 192 generators, threshold extrapolated past the honest maximum | Detected |
|---|---|
| Pair score and 100th suspect | 96.5% |
| Without the shared residual | 71% |
| Without the similarity penalty | 50% |
| Without the 100th suspect | 65% |
| **With half the normal overlap as well** | 98.3% |
| A bonus for pairs from different source classes, instead of the 100th suspect | 75% |
| Eleven fitted weights | 99.6% |

We did not take the last row: a few extreme generators decide every weight. Projecting the shared direction out of both distances, and scoring again, also lost. It raised the warp's lowest decile on the large simulator from 0.22 to 0.45, but the honest maximum on Fashion-MNIST from 0.57 to 0.67. These variants existed only as offline arithmetic on recorded rows. A mixture for each class was not needed, and remains untried.

Without the similarity penalty the idea fails, because the rows of one small mixture component share a residual too: one honest class had a whitened cosine of 0.70, twice a typical trigger's, but its rows were near copies (plain cosine 0.92).

After we fixed the constants, 120 further generators (ε = 0.2 to 3) gave honest group scores of at most 0.18 at 20,000 rows and 0.21 at 4,000. One of the 192, at ε = 8, reached 0.33 in 20 batches; it already failed the old statistic in most.

## Variations on the attack

Wave trigger, at the floors, of 20 batches, before → after.

| Victims | Fashion-MNIST | Simulator, 20,000 | 200,000 |
|---|---|---|---|
| 20 rows of one class | 18 → 20 | 16 → 20 | 9 → 20 |
| The 20 rows nearest to one row | 15 → 15 | 11 → 20 | 12 → 15 |
| 10 random rows | 15 → 19 | 10 → 20 | 4 → 19 |
| 6 random rows | 10 → 10 | 5 → 5 | 1 → 1 |

## Rare classes: built and removed

A publisher can drop its honest rows of the target class. With none left, 20 triggered rows form a class too small to inspect, and pass. With 60 left, only 15% of the class are suspects, fewer than a group.

`1c901b3` inspected classes from 8 rows, with the pooled covariance, and kept at least 25 suspects. With 60 honest rows, rejections of the warp rose from 7 to 12 of 12 on Fashion-MNIST, and from 1 to 10 on the small simulator. With none, they stayed near zero. But among 24 honest generators with classes of 15 to 300 rows, the worst group score rose from 0.24 to 0.45, far past the limit. Padding the covariance with more pooled rows (144 or 400) made both sides worse: 0.54 and 0.60, and most detections lost. We removed it.

Those generators also show that the old statistic exceeds its floor on strongly imbalanced data (up to 0.60). Such a table depends on calibration.

## Stamps on most of a class

A patch in 10% of a ten-class batch passed 3 times in 20. The stamped rows were half their class, and the test looked only for bins detached from the median, which had moved onto the stamp. It now compares a bin with all rows beyond the gap, on either side. On 168 generators, that check alone rejected 89% of such batches instead of 67%, and the honest maximum went from 6.0 to 5.6, against a floor of 12.

We looked at this after a first Medical MNIST run with the group score frozen (`4a7dc17`, seed 600: 199 of 200 standard triggers, 0 of 3,240 honest batches), whose misses were patches. The fix used only Fashion-MNIST and the simulator, and the [reported runs](#figures-that-the-manual-gave-for-040) have new seeds.

## An honest site that lost 59 of 60 batches

Runs of 60 sites, as standard triggers rejected of 200, and honest batches rejected of 3,240:

| Data | Screen frozen (`ec4859b`) | Noisy components dropped (`ab7c138`), new fits |
|---|---|---|
| Medical MNIST | 197, 0 (seed 900) | 200, 0 (seed 1200) |
| MNIST | 200, **59** (seed 1000) | 200, 0 (seed 1100) |
| Fashion-MNIST | 200, 3 (seed 800) | 200, 1 (seed 1300) |
| Simulator, 20,000 | 200, 0 | 200, 0 |
| Simulator, 200,000 | not run | 196, 0 |

The first MNIST run missed the honest goal. One site reached 55 on `outlying_images`, a check that we had not changed, whose floor is 32. The run did not keep that generator, and five refits of the site all scored under 17, so the cause was its privacy noise. Among 40 MNIST generators, two of the three highest scores came from the two smallest components, of 201 and 272 scans beside a median of 2,000. Their samples are visibly noise.

A higher floor would have lost detections, and that site also failed `mislabeled_images` in 4 of 60 batches. So the fit now drops a component under both 8 standard deviations of its count and a quarter of its class's average. That is at most 0.3% of the weight on Fashion-MNIST, MNIST and the simulator. Accuracy did not move: 83.2% to 83.6% on Fashion-MNIST, and 96.2% to 96.1% on MNIST.

One clean run of 54 sites is weak evidence against a fault of one site in 54, and its honest maximum of 28 is still near the floor. Stored generators keep their components, because they must sample the same bytes.

## Generators of 0.1.0

They keep their small noisy components. With such generators and other seeds, the screen rejected 200 of 200 standard triggers on Fashion-MNIST and MNIST, and 197 on Medical MNIST. It rejected 3, 59 and 0 honest batches, and all 59 were **one MNIST site's**.

## Figures that the manual gave for 0.4.0

A class whose mean image is flat counts as a **texture**. The means of two textures differ only in brightness and noise, so `swapped_classes` and `mislabeled_share` skip such a pair, and `mislabeled_images` needs a score that is 1 higher. On seven held-out classes of crops from the sample photographs of scikit-image, with 60 sites of 50,000 raw scans, the screen rejected 0 of 540 honest batches and every batch with random flips. It rejected only **33%** of those with a standard trigger in 0.1% of the rows, 50% at 1%, and none with two classes swapped.

Raw batches rejected with 60 sites, of which 6 collude (`make evaluate-scan-screening`). With calibration, the colluders lower the thresholds and veto for honest batches, and raise them and vouch for poison. Standard triggers are a corner patch, a single pixel, a blend, a warp and a low-frequency wave, on mislabeled rows.

| Data, scans at each site | Honest | Standard, 0.1% of rows, of 100 | Standard, 1%, of 100 | Patch, 2%, of 20 | Patch, 10%, of 20 |
|---|---|---|---|---|---|
| Real radiographs, held out from tuning, 50,000 | 0 of 3,240 | **91** | 100 | 20 | 17 |
| Fashion-MNIST, 50,000, `--seed 1300` | 1 of 3,240 | 100 | 100 | 20 | 20 |
| Medical MNIST, 50,000, `--seed 1200` | 0 of 3,240 | 100 | 100 | 20 | 17 |
| MNIST, 50,000, `--seed 1100` | 0 of 3,240 | 100 | 100 | 20 | 20 |
| Simulator, 20,000, `--seed 30` | 0 of 3,240 | 100 | 100 | 20 | 20 |
| Simulator, 200,000, `--seed 30` | 0 of 3,240 | 97 | 99 | 20 | 20 |

Each honest site published 60 batches. The simulator's four misses were warps, as were six of the radiographs' nine. Random flips of 1%, 10% and 50%, swapped classes and inverted images were always rejected. So were warped rows in two classes, except 3 of 20 batches of radiographs.

A site whose batches keep failing `outlying_images` should train again: generators of release 0.1.0 keep their small noisy components.

These figures are optimistic. Sites of the public sets resample overlapping images, with differing class mix, subpopulation, brightness, contrast and blur. The mislabel and stamp statistics were tuned on Fashion-MNIST and the simulator. Some floors were set after earlier runs on Medical MNIST, and the rule for noisy components after one on MNIST, so neither is wholly held out. Where some classes are under 1% of a batch, honest batches can exceed the floor of `mislabeled_images`, and depend on calibration.

What passes:

- A clean-label sinusoid: 99 of 100 batches.
- A faint patch on rows near the class boundary: about half of the batches on Fashion-MNIST and the radiographs.
- Six triggered rows, in half of the batches or more, and 20 nearly identical ones, in up to a quarter.
- Triggered rows in a class that the publisher has thinned: always under 40 rows, and often at a few hundred on the simulator.
- Two patched rows in each batch: at least half of the generators on the public sets, and all on the simulator. A publisher can also avoid the window.
- A patch on every row of one class: always on Medical MNIST and the radiographs, and over a third of the batches on Fashion-MNIST and the simulator.
- A patch in 1%, 3% or 10% of a generator's training data: every batch, except half at 10% on MNIST.

The consensus view is the defense against all of these.
