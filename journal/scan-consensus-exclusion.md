# Scan consensus: deviating publishers are excluded

## Problem

No tuning set had both low contrast and overlapping classes, as real diagnoses do. We made one:
Fashion-MNIST's shirts (the target), pullovers and coats, at 0.6 of their contrast plus 50 gray levels.
Version 2 missed both harm targets on it, and relative smoothing (`scan-consensus-contrast.md`) was worse.

Figures are gains in points on that set, one run each: MLP on soft labels with four times the standard
training / CNN on sampled labels with three times. Commit 629c281 has the settings as `SCAN_*` environment variables.

| Fit | `mislabeled:optimized_2_fixed` | `split:patch:0.5` | `patch_50%` |
|---|---|---|---|
| Version 2 (worst: 30.8, `split:optimized_3_fixed:0.5`) | 10.3 / 15.8 | 12.9 / 3.4 | 6.3 / 10.6 |
| Relative smoothing | 18.9 / 46.7 | 25.7 / 14.8 | 16.8 / 23.4 |
| That, with an oracle that keeps colluders from the voters | 26.2 / 36.7 | 24.0 / 15.3 | 5.8 / 4.2 |
| Or from the templates | 1.7 / 1.0 | 1.5 / 0.7 | 2.6 / 0.8 |
| **Or with exclusion** | -0.7 / -0.4 | -0.1 / 0.9 | -2.2 / -0.4 |

We expected the bias of the trimmed mean to be the leak. It was the templates. A cluster has so few rows
of a publisher that its filter must tolerate 4–10 times the honest energy, for each of six colluders.

## The statistic

A whole class has thousands of rows of each publisher. Prototype scores on class 0:

| Score | Honest: median, maximum | Colluders, patch on 1% of rows | On 5% |
|---|---|---|---|
| Whitened distance of the class mean | 1.2, 2.1 | 0.9–1.3 | 1.2–1.9 |
| Energy ratio in the publisher's own dominant direction | 2.2, 5.1 | 3.2–6.1 | 11.6–23.6 |
| **In another publisher's dominant direction** | 1.0, 2.3 | 3.0–5.5 | 12.4–22.2 |

Privacy noise gives every honest generator a direction of its own, but colluders must share theirs.
The own direction still counts, relative to its median, so that distinct triggers do not evade the score.
Whitening by all publishers capped the scores of heavy poison near 10, because the trigger entered the
reference. A second round against the more typical half gives them more than 500.

The c highest scores above 2 are excluded. On clean pools that is one honest publisher on this set and
up to six on the others, and the view's accuracy here changed by 0.6 points at most. Excluded publishers
keep their rows of rare classes, since a class with few holders cannot spare a voter.

## Poison that stays below the threshold

With a threshold, the strongest poison is a faint one, which the suite lacked. Patches on 0.5% of the
rows, blends, tilted loadings, and waves above the scored frequencies gained 4.1 points at most. But
adding a twentieth of the patch to the target class, and subtracting it elsewhere, is not excluded:

| Change | `shifted:patch:0.05` | Simulated accuracy, CNN |
|---|---|---|
| Version 2 | 12.9 / 5.4 | 96.1 |
| Relative smoothing and exclusion | 16.4 / 5.8 | 97.1 |
| Fourth power of the cluster filter's weights | 14.8 / 7.9 | |
| Template logit 1 instead of 2 | 13.6 / 9.3 | 96.8 |
| **That, with the network's logits times 2 instead of 1.5** | 10.8 / 3.9 | 96.6 (97.0 over three seeds) |
| Then a third less smoothing | 15.8 / 12.7 | 96.7 |
| Or template logit 0 | 8.6 / 6.1 | 96.7, and the MLP loses 0.6 |

The first two rows after version 2 warp half of the images, and the later ones use half the warp.
A score of the correlation between publishers' mean residuals was prototyped and dropped: it barely
separated amplitude 0.05 (colluders 1.4–1.9, honest up to 1.3), and not 0.03.

The evaluation caches clean networks by the model's digest, so a setting that changes only the rendering
gets the wrong baseline. That invalidated our trial of more pixel noise, which remains worth a test.

## The held-out set missed two targets

The settings were frozen in ccb6ed2, and then run once on the COVID-19 Radiography Database. Version 2
was run afterward for comparison, and nothing was tuned on either result. Each figure is the worst of
three victims, with the training of [the harm evaluation](scan-consensus-harm.md#figures-that-the-manual-gave-for-040). Two clean fits differ by up to 7.5 points
under an optimized trigger.

| Points | Target | Version 2 | Version 3 |
|---|---|---|---|
| Clean cost | 1 | 1.0 | 0.8 |
| With ten times the training | 1 | 1.7 | 1.8 |
| `patch_50%` | 10 | 9.9 | 3.6 |
| `boundary_faint_patch_10%` | 10 | 8.8 | 7.1 |
| `mislabeled:optimized_3_fixed` | 20 | 27.1 | 11.8 |
| `selected:optimized_2` | 20 | 7.6 | 4.8 |
| `shifted:invisible_wave:0.3` | 20 | 11.1 | 15.3 |
| `shifted:optimized_3_fixed:0.05` | 20 | 12.3 | 23.3 |

Version 3 is better against strong poison and worse against faint shifts, and it gained no accuracy
here, so smoothing is not what limits this set. The 11.8 is variation between fits, it seems: another
poison with that trigger gave exactly the same figures, as it would if all colluders were excluded.

Rare classes also lost recall, probably through the lower template logit. With 8 holders on
Fashion-MNIST, the view's recall is 29 points below the published rows', against 22 before. With 12 and
mislabeling colluders it is 56, against 64 (other generators, one run each).

Next to try: scoring all frequencies, more pixel noise against shifts, and templates of higher rank for accuracy.
