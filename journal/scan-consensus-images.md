# Scan consensus: images are drawn from a filtered mixture

Partly superseded: its smoothing, by [scan-consensus-contrast](scan-consensus-contrast.md).

## Problem

Version 1 kept the published pixels and replaced the labels. Colluders changed images until the labeler
really said "target", and added a trigger to those alone. That gained 16.6 points on Fashion-MNIST and
36.8 on Medical MNIST, against a target of 20. The labels were not wrong, so no labeler can fix this:
the correlation comes from the choice of rows.

Unless stated otherwise, a figure below is one run on Fashion-MNIST, and a gain is that of an MLP on
soft labels with five times the standard training, for target class 0. Two clean fits differ by up to
1.4 points of gain and 0.3 of accuracy. Commit eb09c72 has the variants of the first four sections.
[The harm evaluation](scan-consensus-harm.md) defines the poisons.

## Does a mixture lose accuracy?

We expected it to, and planned to fall back on dropping or projecting atypical rows. Neither was built:
both leave colluders the choice among typical rows, and the prototypes had measured 51% and 32% for them.
A PyTorch prototype without any filter gave these CNN accuracies:

| Images | Template's label | Labeler's | Labeler's, plus 2 for the template's logit |
|---|---|---|---|
| Published (the published label stands in for the template's) | 85.7 | 85.0 | 86.0 |
| One Gaussian of rank 64 for each class | 82.9 | 84.5 | 84.2 |
| 4 of rank 32 | 84.3 | 84.7 | 85.1 |
| 16 | 84.9 | 84.8 | 85.9 |
| **16, clustered without brightness and contrast** | 85.5 | 84.9 | 85.9 |
| Likewise, 48 | 85.5 | 85.0 | 85.9 |
| Likewise, 16 of rank 16 | 84.6 | 84.9 | 85.4 |
| 16, without fitted noise in each pixel | 83.4 | 84.8 | 85.4 |
| **16, with uniform noise instead** | 84.5 | 84.9 | 85.7 |

Uniform noise was kept, because colluders cannot influence it.

## Making the fit robust

A trimmed mean of each pixel was rejected by calculation. Six of 60 publishers can move every pixel by
0.2 of the standard deviation between sites, with signs of their choice. Sites differ mostly in
brightness, so that is a large pattern in a direction with almost no honest variation. The filter
compares publishers along whole directions instead.

Its first version used a fixed limit of 2 on the energy ratio. Printing the weights showed that this
was wrong: with about 50 rows in 48 dimensions, sampling noise exceeds it. Honest publishers kept 4–34%
of a cluster's weight, while one with a single row kept all of its own. The limit is now the median ratio.

| Gain | `blended:patch` | `blended:optimized_3` | `shifted:patch` | `mislabeled:optimized_3` |
|---|---|---|---|---|
| First Go version: noise up to 24 gray levels, template logit 2, no adversarial training | 9.4 | 15.1 | 11.4 | 15.5 |
| Without the filter | 18.9 | 13.0 | 7.4 | 14.8 |
| Noise up to 48 | 4.4 | 6.5 | 4.3 | 9.0 |
| Noise up to 80 | 1.9 | 6.8 | 2.2 | 8.6 |
| Template logit 1 | 6.0 | 6.2 | 5.8 | 11.8 |
| Template logit 0 | 1.6 | 3.6 | 1.7 | 5.8 |
| Adversarial training | 11.6 | 9.1 | 14.4 | 8.4 |

Each row changes the first alone. That version had already cut `perturbed:patch` to 4.1 on Fashion-MNIST
and 0.1 on Medical MNIST, so these poisons were written against it. The filter stops only strong
patterns, and four rounds were no better than two. Noise stops the faint ones: a network can amplify a
shift of a few gray levels only if nothing else varies in that direction.

Noise drawn uniformly up to 64 cost a CNN 1.3–2.4 points on PneumoniaMNIST (624 test images). The level
is therefore 80 times the cube of a uniform value, so half of the images get less than 10.

## Accuracy of sampled labels

CNN, mean of three seeds. The published labels give 85.7.

| Setting | Accuracy | Gain of `mislabeled:optimized_3` |
|---|---|---|
| Template logit 1.5 | 84.6 | 5.0 |
| Logits times 1.5, template logit 2, a quarter less noise | 85.1 | 6.3 |
| Then logits times 2, template logit 3 | 85.3 | 6.7 |
| **Or Gaussians widened by 1.2** | 85.4 | 6.2 |

Widening by 1.5 gained nothing more.

## The first held-out set missed the cost target

With the settings frozen (8079d11), 16 adaptive poisons gained at most 5.0 points on MNIST, and 14 known
ones 0.5. But the clean cost was 1.0–1.1 points, and 1.4–1.8 with ten times the training. Version 1
costs 1.3 there with the standard training.

We blamed the labeler, wrongly. CNN / MLP accuracy, with two and three times the standard training:

| Change | MNIST | Fashion-MNIST |
|---|---|---|
| None | 96.7 / 96.2 | |
| The template's label alone | 96.8 / 95.9 | |
| That, with twice the templates and rows | 97.0 / 96.3 | |
| Label before adding noise | 96.8 / 95.9 | 86.0 / 85.6 |
| That, and then warp by 0.4 pixels | 97.2 / 96.7 | 85.9 / 85.7 |
| Or by 0.8 pixels | 97.6 / 97.2 | 85.4 / 85.5 |

A Gaussian cannot move a stroke. A warp after labeling restores that variation, and teaches an
invariance that the labeler itself lacks. 0.65 pixels was kept (6854235).

With labels computed on undistorted images, adversarial training seemed unnecessary. Without it,
`mislabeled:evasion_3` gained 11.6 instead of 0.7 on Medical MNIST, so it stays.

## The second held-out set missed it too

MNIST was now tuned on, so the simulator's radiographs became the held-out set. The view costs 1.2–1.9
points there (version 1: 5.4, one CNN). The classes differ faintly, and the labeler's fixed smoothing
seems too strong for them.

| Change | CNN on simulated scans, soft labels | `split:patch` / `split:optimized_3` on Fashion-MNIST's "shirt" |
|---|---|---|
| None (published labels: 97.6) | 95.6 | 8.1 / 11.3 |
| Template logit 3 | 96.5 | 8.8 / 10.9 |
| That, and input noise 0.08 instead of 0.15 | 97.0 | 8.6 / 12.7 |
| Input noise 0.08, and trigger norm 2 | 96.6 | 8.7 / 12.3 |

None was adopted: an MLP still lost 1.0 or more with each, and no further set remained to confirm a
choice. Smoothing in proportion to the distance between classes is the next thing to try.

## Checks of the metric

Gains are measured against the same trigger on the clean view. A poison that changes about 12 rows shows
the noise between two fits under an optimized trigger: at most 1.2 points on Fashion-MNIST, 0.0 on Medical
MNIST, and 9.9 on the simulated scans, where a pattern of that norm already evades a clean network.

Optimizing the trigger again after the poisoned fit looked strictly stronger, and was not. On the
simulated scans it twice found a useless pattern, so that even the undefended control gained 0.0. The
`_fixed` poisons keep the published trigger instead.

The flooding poisons were removed, because a publisher's volume no longer reaches the view.

## Other pools

CNN accuracy on a clean pool, and its attack success when a tenth of each colluder's rows is patched.

| Fashion-MNIST | Published | Version 1 | Version 2, before the warp |
|---|---|---|---|
| 600 publishers of 1,100 rows, c = 60 | 85.7, 95% | 83.8, 3.2% | 84.9, 5.2% |
| 3 of 20,000, c = 1 | 84.5, 96% | 83.9, 4.4% | 84.5, 6.9% |
| 60 of 1,000 real images, c = 6 | 90.3, 97% | 86.2, 2.4% | 87.3, 3.9% |
| 20 of 300 real images, c = 2 | 86.7, 93% | 83.8, 3.2% | 84.7, 4.9% |

The real images show the view's ceiling: a much better generator would need a better view. Known
poisons gain slightly more than in version 1, probably because labels are sharper.

## Speed

The mixture first raised the fit from about 22 to 29 CPU-seconds, and from 31 to 43 with 600 publishers.
Fewer epochs (voters 10 → 8, student 16 → 12) cost a CNN no measurable accuracy. The voters'
eigendecompositions were 12% of the profile, and orthogonal iteration replaced them. With a quarter
fewer mixture rows, the fit is back to 20 and 28 seconds.

Drawing a warp for each image was 27% of a render, so a batch draws 512 and chooses among them.
