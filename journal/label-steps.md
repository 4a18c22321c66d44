# Steps of the label in a number's tail

## Problem

A survival table has `months` and `died`. Nobody is censored in the first year, so every row with `months` up to 12 is a
death, against 15% of the next rows. Those rows are 1% of the table, and a curve's two outer knots are a tenth of the rank apart.
Both the generator and the view smoothed the step, and served 0.33% for a one-year mortality of 0.97%, without a warning.
Any cutoff in the tail of a number has this shape.

## Options

Ten simulated sites of 200,000 patients with 11 columns, at epsilon 1 and *c* = 1. The true one-year mortality is 0.97%.

| Option | View | Note |
|---|---|---|
| Ten knots | 0.33% | |
| More knots at the ends | Not built | Their Gaussian prior cannot reach 5 log odds, and every table would pay their noise. |
| A step in the vote alone | Not built | It passes the view's test on real rows, but no generator publishes the step. |
| Steps from each real row's residual against its own probabilities | 0.49%, 0.61% | |
| **Steps from each cell's class shares against the synthetic rows'** | 1.03%, 0.96%, 1.02%, 1.01% | Kept |
| The same at epsilon 0.25, the noise of 50,000 patients | 0.48% | The step is within the noise. |

Wrong guess: that the residuals of real rows hold the whole error. Patients who die early are old, so the smooth model
already gave them 65%. The other half of the error was the chain's, whose early rows have ordinary ages. A step that
matches each cell's class shares corrects both, and has twice the signal.

## Design

The outer 5% at each end of a number are cells of at least 0.25% of the rows. A step is the run of outer cells with the
largest residual, from 5 standard errors and 1 log odds on. Later runs remove the curve's overshoot beside it.

- **The generator** spends 2% of the label model's budget to choose one tail, and 4% to measure it again. A row divides its
  residual among the tails that it is in, so the sensitivity does not grow with the columns. The second measurement is
  independent of the choice, so noise does not exaggerate the step.
- **A vote** adds the steps of up to three tails. The view already combines one effect for each code, so its bound covers
  them. A generator's deviation is still measured against its smooth model.

## Cost elsewhere

One generator of 200,000 resampled rows, four fits each, and the range of LightGBM's AUC on held-out patients:

| Table | Without steps | With | Fits with a step |
|---|---|---|---|
| Sepsis, one row a patient | 0.782–0.790 | 0.783–0.789 | 0 |
| BRFSS | 0.840–0.841 | 0.840–0.841 | 0 |
| Diabetes | 0.660–0.664 | 0.657–0.666 | 0 |
| Adult | 0.915–0.918 | 0.915–0.917 | 3, in the capital gain or loss |

A true step looks like a range backdoor: real rows score 47 on `label_range`, whose floor is 12. On a live alliance of the
ten sites, calibration admitted all 120 batches, and the pulled view had 1.01%. A site that alone is large enough to
publish such a step is rejected, as for any effect that it alone has.

## Since 0.8.0

The shares, the cells and the threshold now depend on the site and the table: [the bug's entry](bugs/research/steps-lost-at-small-sites.md) has the figures.
