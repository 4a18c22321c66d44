# Scan consensus: paired voters, distilled into one network

Partly superseded: its published pixels, by [scan-consensus-images](scan-consensus-images.md).

All tuning used Fashion-MNIST: 60 sites of 100,000 patients at ε = 1, with the scan generator as it
was at d363994. "Accuracy" is that of the labeler itself on the real test images, unless a CNN is
named. A CNN trained on the view came within 0.4 points of its labeler in every tuning run, so the labeler
was a cheap proxy. Each figure is one run, and seeds differ by about 0.3 points.

## Problem 1: rendering cost

The prototype evaluated all 30 voters and sorted their votes for every row: 1.3 s per batch
(prototype figure), and ten times that with 600 publishers. Every batch that is read pays this.

The fit now evaluates the ensemble once, on 120,000 published images, and trains one student network
on its answers. Rendering takes 49 ms of one core, whatever the number of publishers. The price is
that the trimmed mean's bound holds for the student's training targets, not for its outputs.

The student runs on the existing float32 matrix kernels with integer operands. `Load` proves that no
partial sum can exceed 2^24, so the result is exact in any order of summation, and no integer
assembly was needed. A batch takes 2.8 GFLOP, and the matrix kernels are over half of the profile.
8-bit VNNI kernels could at most halve the total, and were not built.

## Problem 2: the first version cost 2.6 points

The first version (fb2f2d6) had one 144→16→10 voter per publisher. A CNN reached 81.9% on its view
and 84.5% on the published labels. The prototype had shown no cost with its own generator. One
network trained on all honest sites reached 84.7%, and one site's network about 79.5%, so the
features were adequate and the voters were weak.

Experiments in PyTorch, with 10 voters. Each row changes one thing:

| Change | Before | After | Kept |
|---|---|---|---|
| Precondition by variance^(-1/4) along principal components | 82.3 | 83.0 | yes |
| Whiten fully instead | 83.0 | 82.7 | |
| Two publishers per voter, same row count | 83.0 | 83.7 | yes |
| Three publishers instead of two | 83.7 | 83.8 | no: colluders would hold 30% of voters |
| 14×14 frequencies instead of 12×12 | 83.0 | 83.1 | yes; 0.4 for the pooled network at 16×16 |
| Input noise 0.03 instead of 0.1 | 83.0 | 82.0 | |
| Weight decay | 83.0 | 82.7 | |
| Trim logits instead of probabilities | 82.6 | 82.5 | |
| Add pooled edge magnitudes | 82.2 | 76.1 | |

Edge features were a wrong guess. They raised agreement with the published labels from 91.5% to
93.6%, so what they learn exists only in synthetic images. Agreement on synthetic data is no guide.

In Go, the kept changes together gave 84.3% (f700bc5). From there:

| Change | Accuracy |
|---|---|
| 60 single-publisher voters instead of 30 pairs | 83.1 |
| 32 hidden units per voter instead of 64 | 83.9 |
| 64 or 196 principal components instead of 128 (96 kept) | 83.9, 84.3 |
| A mild or strong concave tone curve (square root had gained 0.4 in PyTorch) | 84.2, 83.7 |
| No mixing of other images into the inputs | 84.3, so it was removed |

## Sharing more between publishers failed

| Option | Accuracy | Patch backdoor in the labeler, clean → poisoned |
|---|---|---|
| First version | 82.3 | not run |
| Six rounds of local training and distillation (3bf1f0e) | 82.2–82.9 | 0.6% → 1.7% |
| Federated averaging with a trimmed mean of each parameter (3bf1f0e) | 83.5 | 0.4% → **62.9%** |

Trimming parameters bounds each round's bias, but the bias accumulates wherever honest data exerts
no restoring force. Trimming has to be applied to predictions. Rounds doubled the fit's time for less
than pairing gained.

Counting the published label as bounded evidence (adding B to its logit) was tried in Python only:

| B | CNN accuracy, two seeds | Success gained by a patch, target "shirt" |
|---|---|---|
| 0 | 83.8 | 1.8 |
| 1 | 84.2 | 7.5 |
| 2 | 84.4 | 13.0 |

The ambiguous images that supply the accuracy are those that the attacker moves, so B is 0.

## 600 publishers

Storage passes about 1,100 rows per publisher at that size, so a voter has 2,000 rows. With the final
generator, and each of 60 batches split among ten publishers (85.5% when not split):

| Option | Accuracy | |
|---|---|---|
| Settings of 60 publishers | 83.6 | 72 CPU-seconds |
| 40,000 distillation images, reused buffers | 83.6 | 36 CPU-seconds; kept |
| Then four times the epochs | 84.0 | |
| Or three times the learning rate | 84.3 | free; kept for voters with few rows |
| Or 3c voters instead of 5c | 84.4 | colluders would hold a third of the voters |

## Dropped in the prototypes

Fifteen voters with a median let adaptive poison reach 23–25%. The most probable class as the label
reached 43%. Dropping rows that the voters doubt reached 51%. Projecting or swapping pixels left at
least 32% on one dataset.
