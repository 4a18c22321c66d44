# Scan generators of small sites

**Problem.** About half of the generators of 800 patients were rejected, all by `label_disagreement`. We took that for a fault
of the screen. It was right: each class fitted its own template from a few percent of its budget, so a class mean was about one
class radius from the truth, and a class under 160 scans vanished. A model trained on such a batch was 34% accurate on four classes.

**Decision.** If noisy counts show that no class would get two components, all classes share a template and a pooled covariance,
and most of the budget goes to the class means. The screen also allows for the noise that a batch shows.

Figures are for simulated sites at epsilon 1, with 640 training patients, which a site of 800 has. Rejections are by one validator
at the floor of 0.32.

| Change, each on the kept rows above it | Median disagreement | Rejected | Accuracy |
|---|---|---|---|
| 0.6.0 | 0.47 | 16 of 20 | 34 |
| The screen's allowance alone (not kept alone) | 0.27 | over a tenth | 34 |
| Shared template | 0.43 | 17 of 20 | 45 |
| No shrinkage of the class means' lowest 64 frequencies | 0.30 | 3 of 16 | 47 |
| The screen's allowance, clipping at 0.9 radii, and 8% of the budget for counts | 0.17 | 2 of 200 | 52 |
| Instead of the last: dropping classes below five standard deviations | 0.19 | 2 of 40, and more omitted classes | 47 |

James-Stein shrinkage minimizes each mean's error, but pulls the classes together, which to a validator looks like random labels.
Unshrunk noise points in no particular direction, and averages out in the view.

The allowance is three standard deviations of the noise that the median feature of the class's shift shows. Wrong labels shift few
features, so they earn little: 75% flipped labels score 0.54 instead of 0.61, and `attack screen` rejected the same 36 of 36 batches
with wrong labels. With real panels, it rejected none of 432 honest batches, from 216 generators of 640 patients.
A poisoner can add noise to look like a small site, and then gets that site's allowance.

The check for omitted classes got the same allowance at first, which reopened [an attack](bugs/screening/single-class-scan-batch.md):
large sites also show some noise. That check measures from the class's own median, so it needs none. Scores are the median of five validators.

| `label_disagreement`, with a floor of 0.32 | With the allowance | Without (kept) |
|---|---|---|
| One class with 10% mislabeled rows, 8 large sites | 0.07 to 0.49 | 0.48 to 0.74 |
| One honest class, the same sites | Up to 0.13 | Up to 0.19 |
| Honest generators of 640 patients at or above the floor, of 420 | 0 | 2 |

## Where sharing stops paying

Accuracy of a small MLP on two generators each, as separate classes → shared template:

| Training patients | Simulator | PneumoniaMNIST (Yang et al.) | MNIST (LeCun, Cortes, Burges) |
|---|---|---|---|
| 640 | | 73 → 81 | |
| 1,600 | | 87 → 85 | 19 → 61 |
| 3,200 or 4,000 | 74 → 81 | 85 → 86 | 74 → 79 |
| 6,400 | 81 → 86 | | |
| 10,000 or 12,800 | 90 → 89 | | 85 → 84 |
| 20,000 | | | 88 → 87 |

The switch is at about 1,900 training rows in the largest class. It uses that class, because a schema may list many absent ones.

## Poison that the screen cannot reject

Four known issues described batches that an honest hospital can also publish, so they are limits:

- A faint pattern on a whole class is what one scanner for that class produces.
- If triggered rows fill their class, or a fifth or more of it, the class has an unusual subtype that resembles another class.
  [Two checks for it](bugs/screening/heavily-mislabeled-scan-class.md) rejected honest sites.
- A few percent of rows that resemble an omitted class are within the tail of an honest class.

The view outvotes all of them. Swapped textures remain a bug, since texture statistics could reveal them.
