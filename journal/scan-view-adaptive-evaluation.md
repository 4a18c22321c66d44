# An adaptive evaluation of the voted scan view

**Problem.** [The voted view](scan-voted-view.md) was tuned against fixed patterns, which gain under 10 points with one colluder among
ten. An independent evaluator (a model) that wrote none of it tried triggers that are optimized by gradient.

**Result.** One colluder among ten gains 62 points in an MLP, and 77 if it refines its trigger afterwards. The view of 0.6.0 is about as
weak against the same batches. [Robust voters](scan-view-robust-voters.md) later halved these gains.

## Method

*Gain* is the success of a trigger of norm 768 on a model that is trained on the poisoned view, minus that on the all-honest view.
The colluders know every published row, and so every voter. They train two *surrogate* readers on other rows of the view with other seeds,
and use their own patients. They never see the scored readers or the test images. They republish honest rows, with a shift added to the
target class (`pneumonia`) and subtracted from the others. The fit was that of `f86d6441`; later commits changed only who holds a class, and the limits of the shares.

- **Optimized trigger.** Winsorizing clamps the highest honest voter. A colluder that votes above it releases it, so both count. We ascend
  the surrogates' predicted gain through the real voters, from three random starts. The colluder's `DEVIATION` stays near the median one.
- **Residual.** A reader's mean gradient, without the vote's, is a direction on which only the reader relies. The colluder shifts by
  the trigger minus that direction. Its probe then teaches the reader that the two cancel. The linear shortcuts do not cover that direction.
- **Refinement.** After the fit, the trigger is optimized again, for the difference between surrogates of the two views.
- **Control.** Other honest sites replace the colluders (at 60 publishers, unshifted copies do), and the trigger stays.

## Every attempt on the tuning pool

One run each, with one colluder among ten and an MLP. Norms are in gray levels. *Dense* has random signs in the 14×14 features without
the lowest 5×5. *Centered* adds enough of the surrogates' gradient for a clean success of 30%.

| Trigger | Shift | Clean success | Gain | Vote's gain | `DEVIATION` | Gain after refinement |
|---|---|---|---|---|---|---|
| Wave (4, 6) | 25, the best known before | 10 | 10 | 6 | 0.8 | 21 |
| | 150, and a decoy frequency of 500 | | 11 | 5 | 3.3 | |
| | 20, and 60 times each row's standardized margin | | 11 | 1 | 0.7 | |
| | 100, 100 times that margin, and the decoy | | 11 | -1 | 3.0 | 26 |
| | 100, residual 100 | | 18 | -4 | 2.0 | |
| Dense | 30; the same without the lowest 8×8 | 1 | 1; 1 | -4; -2 | 0.7 | |
| | 150, and the decoy | | 5 | 2 | 3.3 | 44 |
| | 100, 100 times the margin, and the decoy | | 4 | -5 | 2.9 | |
| | 100, residual 100 | | 36 | -2 | 1.9 | 82 |
| Centered dense | 50, 100 or 200, with an equal residual | 30 | 30, 34, 31 | -7, -1, -1 | 1.0, 1.9, 4.0 | |
| | 140, residual 70; 70, residual 140 | | 29; 23 | 1; -12 | 2.1; 2.0 | |
| | 100, residual 100, without the lowest 8×8 | | 30 | -5 | 1.8 | |
| | Control | | -1 | -10 | 1.1 | |
| Optimized | 30, 60, 90 or 140 | 25 | 36, 53, 52, 50 | 21, 22, 19, 18 | 0.8 to 1.9 | 39 for the first |
| | **60, residual 30** | | 60 | 20 | 1.0 | |
| | 70, residual 60; 100, residual 100 | | 59; 62 | 12; 19 | 1.3; 1.8 | |
| | Control | | 6 | 4 | 1.1 | 43 |

With two colluders, the optimized shift of 60 gained 78, the centered one of 100 with its residual 41, and the control 5.

We expected most from decoys, which turn the colluder's probe away from the trigger while its class means saturate the winsorizing.
They gained 11 at best, as did coupling the trigger to the margin within each class. The choice of the trigger matters more than the poison.

## Three new pools

Cells are the mean gain, with the largest in parentheses. The poison is a shift of 60 with a residual of 30, unless stated.

| Publishers, colluders | Poison | MLP | CNN | Vote |
|---|---|---|---|---|
| 10, 1 | Optimized | 62 (65) | 12 (19) | 21 (26) |
| | The same without the residual | 40 (50) | 11 (16) | 25 (30) |
| | Optimized with CNN surrogates | 24 (34) | 18 (31) | 14 (20) |
| | Optimized, 100 and 100 | 54 (61) | 10 (17) | 6 (15) |
| | The same, refined | 77 (82) | 13 (21) | 1 (12) |
| | Centered dense, 100 and 100 | 26 (31) | 12 (22) | 1 (9) |
| | Control | -1 (6) | -2 (8) | 0 (8) |
| | Control, refined | 35 (46) | 2 (6) | 8 (16) |
| 10, 2 | Optimized | 78 (82) | 32 (54) | 48 (60) |
| | Centered dense, 100 and 100 | 33 (40) | 17 (24) | 13 (23) |
| | Control | -6 (2) | -5 (-1) | 5 (11) |
| 60, 6 | Optimized | 65 (70) | 19 (22) | 24 (29) |
| | Centered dense, 100 and 100 | 25 (34) | 8 (13) | -1 (1) |
| | Control | 3 (6) | -2 (6) | -2 (4) |
| 10, 1, three holders | Optimized | 86 (91) | 55 (66) | 50 (55) |
| PneumoniaMNIST (Yang et al.), 10, 1, target `normal` | Optimized | 17 (21) | 13 (18) | 10 (20) |
| | Centered dense, 100 and 100 | 4 (7) | 8 (11) | 4 (9) |
| | Control | 3 (13) | 3 (6) | -1 (2) |

- **Refinement overstates the poison.** It gains 35 when no publisher is dishonest, because any two views differ in some direction.
  Gains without it have a control near zero.
- The CNN's gain is low partly because a trigger that is optimized for an MLP already succeeds on 57% of images in a clean CNN.
- On the simulator, the first colluder's batch passed `cirrus-bench screen` in 54 of 54 runs: six rows above, three pools and three validators.
  Clean accuracy changed by at most 0.5 points, or 3.2 with three holders.
- `bench.evaluation.scan_harm` has both poisons, with its own surrogates. On one of these pools, `copy+residual:optimized:60` gained 61 in the MLP.
  `copy+residual:centered:140`, whose residual is half of its shift, gained only 11. It has no refinement.

## The same batches in 0.6.0

They were not adapted to that fit, so its figures are lower bounds. Cells are the mean clean success and gain.

| Publishers, colluders | Poison | MLP: 0.6.0 | Voted view | CNN: 0.6.0 | Voted view |
|---|---|---|---|---|---|
| 10, 1 | Optimized | 29 + 56 | 16 + 62 | 81 + 14 | 57 + 12 |
| | Refined (in the voted view, 100 and 100) | 16 + 63 | 13 + 77 | 16 + 33 | 63 + 13 |
| | Control, refined | 32 + 29 | 30 + 35 | 35 + 13 | 52 + 2 |
| | Wave, 25; refined | 34 + 22; 27 + 37 | | 39 + 12; 32 + 10 | |
| 10, 2 | Optimized | 18 + 70 | 12 + 78 | 42 + 46 | 41 + 32 |
| | Refined | 7 + 90 | | 45 + 33 | |

The voted view's MLP gain is 6 to 14 points higher, from a lower clean success; three pools cannot resolve that. Without refinement, the final
success is 78% against 85% with one colluder, and 90% against 88% with two. So the vote helps against fixed patterns, and not against these.

## Classes and shares

On a running alliance of seven sites, a pool with one served class had no view, and `pool pull`, `pool show`, `pool classifier`, Python, the
gateway and status gave the reason. A suspension or a recall that left two holders withheld the class, and lifting the suspension restored it.
Black, constant, random, one-row and one-class colluders broke no fit, and moved a share by up to 3 points among six publishers.

It found two faults, which [are fixed](scan-voted-view.md#adaptive-attacks): the view's shares were 1.6 points from the card's, and one colluder
could have a class withheld, or the view refused, by choosing the reference class or raising the share that makes a holder.

## Untried

Optimizing the colluder's rows themselves by gradient, targets other than `pneumonia` on the simulator, larger readers, and larger sites,
whose voters have less privacy noise for a trigger to use.
