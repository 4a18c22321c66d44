# Robust voters and labeled noise in the scan view

**Problem.** [An optimized trigger](scan-view-adaptive-evaluation.md) gained 62 points in an MLP with one colluder among ten, against a target of 10.

**Decision.** Delete the probes, label each image after its noise, and train voters adversarially. That halves the gain, and
misses the target. Every further reduction that we found costs more than the 2.5 points of accuracy that we allow against 0.6.0.

*Gain* and *refined* gain are as in that entry. The trigger was optimized again for every design. Unless stated, figures are single runs on
two simulated tuning pools of ten, with one colluder, and vary by about 6 points. 0.6.0's MLP is 94.8% and 95.7% accurate on them.

## Where the gain arose

In a PyTorch copy of the fit (not committed), we swapped one part of the poisoned view at a time into the honest one.

| Poisoned part | Gain |
|---|---|
| Everything, in the reader's MLP | 56 |
| Only the labels | 18 |
| Only the images | 57 |
| **Only the probes** | **53** |
| The exact vote, without a reader | 33 |
| The distilled network, without a reader | 12, and 96 refined |

The probes, which were meant to protect readers, let each publisher choose some of the displacements. The distilled network had never seen
noise, so it was arbitrary away from the images. The same trigger succeeded on 33% of images against the all-honest view. A trigger of the same norm that is optimized
for evasion alone succeeded on **100%**: 768 gray levels are more than a pneumonia opacity has.

## Designs in that copy

All label after the noise, and have no publisher's probes. Voters have noise of 100 unless stated. Two values are the two pools.

| Design | MLP accuracy | Gain | Refined | Vote's gain |
|---|---|---|---|---|
| The old noise alone (rms 30) | 94.5 | 27 | 51 | 31 |
| More noise (rms about 50 to 80); all rows below have it | 94.5 | 20 to 32 | 25 to 46 | 31 |
| Median instead of winsorizing | 94.1 | 34 | 58 | 28 |
| Weighted mean without winsorizing | 94.5 | 48 | 46 | 31 |
| Vote on the 32 leading components of the consensus | 93.8 | 42 | 52 | 15 |
| On 16 | 91.4 | 6 | 20 | 12 |
| Soft projection (Wiener filter at 50 gray levels) | 92.6, 92.7 | 21, 13 | 32, 24 | 17, 8 |
| That, with the remainder of each image independent of its label | 92.5 | 21 | 33 | 16 |
| Vote on frequencies below 6 | 88.0 | 10 | 17 | 9 |
| Voter noise of 160 | 91.0, 91.6 | 11, 20 | 14, 13 | 20, 29 |
| Adversarial radius 60 | 92.6, 92.6 | 19, 16 | 14, 17 | 20, 24 |
| That, with a 4×4 map of the logits refitted on the Gaussians | 93.7 | 10 | 31 | 18 |
| That, on frequencies below 9 | 90.5 | 9 | 11 | 8 |
| Radius 90, noise 60 | 93.6, 93.8 | 29, 16 | 32, 20 | 37, 24 |
| Radius 4 in each pixel (L∞), noise 80 | 91.5 | 4 | 21 | 13 |

Projections protect the vote, but not a reader, whose model finds the classes in the directions that were removed. A median is no better because, in 196
dimensions, a trigger can split the voters into two halves. Better logit offsets gain at most 0.2 points of accuracy.

We first optimized a sigmoid of the log odds. Robust voters have soft labels, so that understated the gain: with radius 60, it predicted 19 where a
sharper objective predicted 32. The table above has that weakness; the evaluation now raises the factor from 1 to 6 during the ascent.

## In the real fit, with that stronger attack

| Radius, voter noise, view noise | Accuracy: MLP, CNN | MLP gain | Refined |
|---|---|---|---|
| 0, 100, 140 | 94.0, 93.3 | 34, 33 | 42, 48 |
| 30, 100, 140 | 93.1, 92.5 | 30, 28 | 30, 42 |
| 80, 75, 140 | 92.6, 92.2 | 18, 26 | 28, 27 |
| 110, 60, 140 | 92.2, 91.7 | 14, 16 | 23, 24 |
| 110, 50, 80 | 93.3, 92.9 | 26, 30 | 41, 44 |
| **130, 35, 110** (we kept 120) | 93.0, 92.6 | 20, 10 | 24, 21 |
| 150, 25, 100 | 92.8, 92.8 | 29, 17 | 26, 19 |
| 180, 10, 100 | 92.0, 91.9 | -2, 11 | 25, 37 |

The kept row was the best of eight noisy ones, and new pools gave it a higher gain and a higher accuracy. The last four rows had the poison with a residual, and the others the plain shift.
On MNIST (LeCun, Cortes, Burges), the MLP and CNN are 2.5 and 2.6 points less accurate than with 0.6.0; on Medical MNIST (Erickson), equally accurate.
A batch renders in 60 to 76 ms instead of 70 to 90, and a voter trains in 0.4 to 0.5 s instead of 0.3 to 0.4 (three alternating runs, one core of a busy machine).

## A rare class

With three holders, the first version lost 3 to 4 points against 0.6.0. Robust voters and noise gave the normal template a mean probability of 26% for pneumonia, whose share was 9%,
so an offset of -1.5 had to make up the difference. The logits are now doubled, up to twice, until the template weights suffice. That moves no boundary, and raised the MLP from
87.9% to 90.5% and the CNN from 87.4% to 90.4%, against 91.3% and 92.0% with 0.6.0. The pools in which all hold each class needed no doubling.

## Three new pools

[The manual](../docs/results/defenses.md#the-scan-view) has the table. Only its row for three holders was measured wholly after the change above. We wrote these attacks ourselves; [an independent
evaluator](scan-view-gated-poison.md) later found a stronger one, and a fault that weakened the optimizer's model of the vote. The same optimizer and residual poison, with one colluder among ten, as means with the worst run:

| View | MLP gain | Refined | Vote, refined | Accuracy: MLP, CNN |
|---|---|---|---|---|
| With probes | 52 (64) | 85 (91) | 96 (98) | 94.6, 94.1 |
| This design | 26 (30) | 33 (37) | 44 (50) | 94.0, 93.1 |
| This design, an honest replacement | -2 (2) | 20 (27) | 40 (47) | |
| This design, toward `normal` | 3 (9) | 20 (21) | 26 (28) | |

0.6.0's accuracy on these pools is 95.1 and 95.1; 94.3 and 94.6 with 60 publishers; 91.0 and 91.7 with three holders; and 85.2 and 84.4 on PneumoniaMNIST.
Without probes, fixed triggers gain more in two settings: 14 instead of 10 with two colluders, and 23 instead of 17 with three holders (on other seeds).

## What stands in the way

- **Honest noise.** The gain is about the shift of the boundary over the spread of the images' log odds. An honest voter's slope is 0.4 to 0.7 of its length from
  the consensus, the colluder's may be as far, and a nearly linear reader keeps 1/*n* of that. A trigger of norm 768 multiplies it. The designs above all lie near one curve: about 33
  points at 94% accuracy, 20 at 93% and 10 at 91%. We have no proof that no design is better.
- **Distillation.** Two networks that imitate the *same* vote differ by 25 points on a refined trigger. So most of the vote's refined gain is not poison, and an honest
  replacement shows it too. Regression on logits, temperatures, lower learning rates, equal initial weights, 256 units and queries displaced along the voters' weights all left 21 to 33 between two pools.
  Weight decay helped a little (30 to 25), and is kept.

Untried: larger sites, whose voters have less noise, and optimizing the colluder's rows by gradient. `copy+tilt`, which sets the colluder's slope directly, gained about as much as the shifts.
