# Scan consensus: smoothing and warp in proportion to the data

## Problem

The view cost 1.9 points on the simulated radiographs, against a target of 1. Commit 629c281 has every
variant below, as `SCAN_*` environment variables. A figure for the standard training is the mean of two
seeds, and varies by about 0.3 points.

## Where the accuracy went

Simulated radiographs, soft labels. Each row changes version 2 alone. "Labeler" is the stored network
on the test images.

| Change | Labeler | CNN | MLP | MLP, ten times the training |
|---|---|---|---|---|
| Published rows | | 97.8 | 95.2 | 97.6 |
| Version 2 | 92.9 | 96.1 | 93.7 | 96.3 |
| The template's label alone | | 97.0 | 94.8 | 97.6 |
| That, without pixel noise and warp | | 97.6 | 95.8 | 97.1 |
| No pixel noise | 92.9 | 96.7 | 94.2 | 96.9 |
| Half the pixel noise | 92.9 | 96.0 | 94.1 | 96.7 |
| No warp | 92.9 | 95.7 | 94.0 | 96.3 |
| Gaussians not widened | 93.3 | 96.0 | 94.0 | 96.4 |
| Three times the voters' epochs | 92.4 | 95.9 | 93.6 | 95.7 |
| Voters' input noise 0.05 instead of 0.15 | 93.9 | 96.4 | 94.1 | 96.6 |
| Student's input noise 0.05 | 93.9 | 96.1 | 93.9 | 96.6 |
| Trigger norm 1.5 instead of 3 | 95.2 | 96.4 | 93.9 | 96.7 |
| No adversarial training | 95.6 | 96.3 | 94.0 | 96.8 |
| Template logit 4 instead of 2 | 92.9 | 97.0 | 94.5 | 97.3 |
| **Both input noises and the trigger norm halved** | 96.9 | 97.0 | 94.6 | 97.3 |

We had blamed smooth templates and the 14×14 frequencies. Neither matters here. The labeler had three
smoothing constants in gray levels, chosen on Fashion-MNIST, and relaxing one left the other two.
Images spread (root mean square distance from their mean) by 7.0–7.2 at two Fashion-MNIST sites, 6.3–7.3
on Medical MNIST, 3.3–3.9 on PneumoniaMNIST and 3.1–3.6 on the simulator. The closest simulated class
means are 0.7 apart, so a network that ignores every trigger of norm 3 must ignore lesions too.

All three are now fractions of the spread of the network's own inputs. The distance between classes
was not used: it would remove the smoothing exactly where classes overlap and poison is strongest.

**By itself, this change raised the worst gain on overlapping classes from 31 to 47 points.** It was kept
only together with `scan-consensus-exclusion.md`.

## The warp blurs real radiographs

PneumoniaMNIST's test set differs from its training set, and showed no cost. The fifth of its training
set that no generator sees showed 2.2 points. CNN on soft labels, with relative smoothing:

| Change | Pneumonia, test | Pneumonia, unseen fifth | Simulated |
|---|---|---|---|
| Published rows | 86.5 | 95.8 | 97.8 |
| At most 32 templates for a class | 87.2 | 93.7 | |
| That, without warp | 85.4 | 95.0 | |
| That, with warp and without pixel noise | 88.0 | 91.1 | |
| **No limit for a class** (as in all rows below) | 86.7 | 93.8 | 97.0 |
| Random sharpening, up to 0.6 times the Laplacian | 85.9 | 95.1 | 96.4 |
| Correlated texture of 12 gray levels | 87.0 | 94.5 | 96.5 |
| Gaussians widened by 1.4 | 87.4 | 94.2 | 96.7 |
| Half of the images not warped | 86.8 | 94.4 | 97.2 |
| **Half the warp** | 86.1 | 94.7 | 97.3 |

MNIST needs the whole warp: with half of the images not warped, its cost rose from 0.7 to 1.0 (sampled
labels, five times the training). So the warp is also in proportion to the spread, and format version 3
stores it. The limit for a class was removed because it gained nothing.

Still less smoothing, and twice the student's epochs, each gained 0.2 points at most.
