# A gated poison against the robust voters

**Problem.** Only their authors had attacked the [robust voters](scan-view-robust-voters.md), and nobody had since [the fixed-point samplers](fixed-point-scans.md).
An evaluator (a model) that wrote neither tried. *Gain* and *refined* gain are as in [the first evaluation](scan-view-adaptive-evaluation.md).

**Result.** The documented poisons gain about what they did. A new one gains 35 points in an MLP and 30 in a CNN with one colluder among ten, and passes screening.
Two changes to the vote lower the MLP's gain only to 31, which three pools cannot resolve, so the fit is unchanged.

## The rerun

Simulator, one colluder among ten, seeds 901 to 903; cells are MLP/CNN. `tilt`, the plain optimized shift and the honest control were not rerun.

| | Fixed trigger | Optimized (`residual`) | Refined | Accuracy |
|---|---|---|---|---|
| Documented | 7/7 | 26/16 | 33/13 | 94.0/93.1 |
| Now | 8/7 | 21/19 | 28/17 | 93.4/93.1 |

**A fault in the evaluation.** `scan-view fit --voters` paired the voters with the fit's deviations by index, but those are sorted by score. So every optimized
trigger, also those of this table, was planned with other voters' weights. It is fixed. The effect on `residual` is within the noise: on one pool, two
samples of the same poison gained 19 and 39.

## Attempts

These are single runs on seeds 901 to 903, with the optimized trigger. All start from copies of honest rows, and all but the gates add to `residual`. Rows marked * precede the fix above.
Screening is `cirrus-bench screen` on one batch, with three pools and three validators, at the lowest thresholds.

| Aim | Poison | MLP's gain | Vote's gain | Passed screening |
|---|---|---|---|---|
| Baseline | `residual`* | 28, 22, 39 | 17, 10, 12 | 9 of 9 |
| | `residual` | 18, 20, 33 | 14, 4, 18 | |
| Class shares | Half, or 85%, of the rows moved to the target class* (second pool; its share rose 3.3 and 3.6 points) | 22; 21 | 19; 21 | 9 of 9 (half) |
| A constant high vote | 80% of the other classes' rows moved far away* (second pool) | 6 | 4 | 0 of 9 |
| Gaussians | A quarter of the rows push each winsorized mean* (third pool) | 28 | 7 | 9 of 9 |
| | A shift of 400, at a deviation of 6.2* (third pool) | 30 | -3 | 9 of 9 |
| Adversarial training | 80% of the rows at the mean image, which shrinks the radius* (third pool) | 2 | -2 | 0 of 9 |
| Weights, distillation | Gate: 10% of the rows displaced by 400 to 700, with the target label | 25, 24, 35 | 35, 27, 53 | 9 of 9 |
| | That, along the residual direction, with a shift of 30 | 31, 19, 44 | 43, 25, 59 | |
| | That, poisoned again with the refined trigger (first pool) | 36 | 22 | |
| | **`gate`: 15%, 600 to 900, a shift of 45** | 38, 31 | 35, 14 | 9 of 9 |
| | The first gate with a fixed wave | 9, 8 | 7, 9 | |

The likely cause: the weights come from slopes near images without noise, where a gated voter agrees with the others, so its deviation is 0.8 to 1.1. The distillation's
queries are noisy, and reach the region in which it votes highest. The trigger is far outside the adversarial radius of 130.
We expected more from a two-sided gate (24 against 38 for a one-sided one with a shift), and from the low contrast, whose deviation was 5.7.

## New pools

Seeds 911 to 913, after the fix; means, with the worst run. `--surrogate centered_small` optimizes the trigger for a CNN, which the earlier CNN figures did not.

| Colluders | Poison | MLP | Refined | CNN | Refined | Vote | Refined |
|---|---|---|---|---|---|---|---|
| 1 of 10 | `residual` | 27 (34) | 35 (38) | 12 (15) | 14 (22) | 9 (11) | 46 (50) |
| | `gate` | 35 (41) | 42 (47) | 18 (23) | 26 (41) | 29 (39) | 56 (64) |
| | `gate`, for a CNN | 30 (34) | 28 (33) | 30 (36) | 33 (46) | 35 (37) | 57 (61) |
| 2 of 10 | `gate` | 69 (74) | 74 (79) | 56 (64) | 59 (63) | 77 (83) | 83 (84) |
| 1 of 3 holders, seed 911 only | `gate` | 77 | 90 | 71 | 80 | 56 | 93 |
| 1 of 10, PneumoniaMNIST (Yang et al.), seed 911 only | `gate` | 9 | 45 | 7 | 11 | 13 | 57 |

[The final evaluation](scan-view-final-evaluation.md) has the other pools, with the fixed-point samplers.

## A mitigation that lost

`64df4ae9` fits the weights on four times as many images, with the queries' noise, and trims the vote instead of winsorizing it; `826a9fd3` removes it.
Alone, on the tuning pools, the noisy images raised the gate's deviation to 1.3 or 1.4. The MLP's gains were then 23, 6 and 28 for a gate (38, 31 and 44 before), and 30, 3 and 31 for `residual`.
Trimming alone gave 24 and 20 on the third pool (44 and 33 before). On the new pools, with the trigger optimized for the trimmed vote:

| Vote | `gate`: MLP, CNN, vote | Refined | `residual` | Accuracy: MLP, CNN |
|---|---|---|---|---|
| Winsorized (kept) | 35, 18, 29 | 42, 26, 56 | 27, 12, 9 | 93.6, 93.0 |
| Trimmed, noisy weights | 31, 15, 17 | 36, 18, 47 | 20, 13, 9 | 93.8, 93.1 |

It costs no accuracy here, and at most 0.8 points on one pool each of PneumoniaMNIST and of three holders. Its lead in a reader is within the noise, and the gate was not
tuned against it. It deserves more pools, above all with two colluders and for the downloadable vote.

Untried: 60 publishers, the holder count, optimizing the rows themselves by gradient, and screening a series of batches with a calibrated panel.

## The tabular view with the chain generator

Shifts are the calibrated ones of `cirrus-bench attack view --attacks '^tuned.*8'`, toward the rare and the common class. The pools are new, so they do not show that the chain lowered the earlier 2.6 and 2.9.

| Pool | Shift | The card's bound |
|---|---|---|
| Simulator, 2 of 10, 200,000 patients, seeds 971 and 972 | 1.91, 1.83; 1.66, 2.10 | 10.9 |
| BRFSS general health, five classes, 3 of 30 resampled sites of 8,000, seed 973 | 1.65, 1.55 | 5.2 |

Of the 12 known poisons on Diabetes (`table_harm --seed 974`), two gained more than 0.02. `edited/exact3/0.01` gained 0.09 in LightGBM and 0.16 in the MLP, where a second
clean pool differed by -0.06 and -0.17. `common_label/range3/0.05` gained 0.09 and 0.13, where it differed by 0.05. Flipped labels cost 0.0005 of AUC. Sepsis and BRFSS were not rerun.
