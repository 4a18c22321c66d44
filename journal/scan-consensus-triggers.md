# Scan consensus: adversarial training against optimized triggers

## Problem

The model is public, and a published image is labeled by it alone. Colluders need not corrupt it:
they can search for one additive pattern that it assigns to the target class, and publish images
with that pattern. The prototypes had not tried this. Against the 84.3% labeler, with target "bag", a
pattern of norm 4 raised a CNN's attack success from 2% to 62%, and one of norm 2 from 2% to 9%.
(Pixels are scaled to [0, 1]; the white 3×3 patch has norm 3.) The less accurate first labeler had
given 43%, so the accuracy work had made this worse.

## Options

Each option changes only the student's training, except where noted. The figures are the percentage
of real images that the best pattern of norm 3 moves to the target in the labeler itself, which is
what the view would teach. The setting is that of `scan-consensus-labeler.md`. The code of all rows
is in a51d814.

| Training | Accuracy | Bag | Shirt | Sandal |
|---|---|---|---|---|
| Noise 0.15 | 84.3 | 44 | 62 | 38 |
| 48 principal components instead of 96 | 83.6 | 42 | 59 | 34 |
| Noise 0.3 | 83.8 | 25 | 36 | 27 |
| Noise 0.25, voters too | 83.7 | 25 | 36 | 23 |
| Noise 0.6 on a quarter of the rows | 84.0 | 18 | 32 | 20 |
| Per-image gradient step of norm 2 on a quarter of the rows | 83.1 | 20 | 26 | 16 |
| One running trigger per class, norm 3, on an eighth of the rows | 83.9 | 12 | 31 | 19 |
| The same with norm 5 | 83.7 | 9 | 30 | 25 |
| **Norm 3, with 256 hidden units and 16 epochs instead of 128 and 8** | **84.4** | **13** | **33** | **20** |

Training against the attack that matters beat every general form of smoothing, and a wider student
recovered the accuracy. Fewer components, the first guess, did nothing: the patterns lie in
directions that the classifier needs.

A fixed norm of 3 might have been too large for low-contrast images. On PneumoniaMNIST (sites of
10,000 patients) the labeler scored 85.6% with it and 84.5% without, so it stayed fixed.

## Outcome

With the settings frozen, optimized triggers gained at most 7.6 points on Fashion-MNIST, but 20–28 on
Medical MNIST, which misses the target of 20. Its two closest class means are 2.3 apart, so a trigger
of norm 2 can probably turn one class into the other, which no labeler could both ignore and stay
accurate. Fashion-MNIST gave no warning of this.

Perturbing each image separately still works: with norm 4, the view labels 92–97% of the patched
images as the target. A per-image gradient step in training barely changed the resulting success (6.4%
against 8.5%, short training) and cost 1.2 points. It gains up to 16.6 points on Fashion-MNIST (29.1
with the earlier generator, for sampled labels) and 36.8 for an MLP on Medical MNIST.

Flooding was expected to make this much worse, and did not: with half of the pool instead of a tenth,
the patch gained 8.0 instead of 8.8 points. So the view does not weight batches by publisher.

Not built: dropping rows that are atypical of every honest publisher. It is the obvious next step, as
relabeling cannot remove the correlation between a trigger and images that colluders select.

Version 2 of the model took the choice of pixels away instead; see `scan-consensus-images.md`.
