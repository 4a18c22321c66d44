# The chain as the private generator

**Problem.** The network measured a few pairs of columns. With ten sites of 200,000 BRFSS patients, adjusted log odds for stroke and
kidney disease were off by 0.13 on average, and an odds ratio of 1.5 became 1.0. With 60 sites of 4,300, the view's mean AUC over all
columns was 0.615. A floating-point prototype showed that one chain of conditional models, with each patient's whole gradient clipped,
does better. Tuning used seed 11 of each data set; [the view's entry](chain-view.md) has the held-out results.

## What differs from the prototype

| Choice | Why |
|---|---|
| A softmax, in place of a sequence of binary decisions | Its weights do not depend on an order of the classes, so a vote can be converted to other shares. |
| Conjugate gradients on sampled rows, in place of an eigendecomposition for each node | A Hessian for each node would take over a gigabyte for the widest schema. |
| The mean clipped gradient of the chain's own samples is subtracted | Clipping removes more from rows with rare values. A log odds ratio of 1.5 between two rare values came out as 1.39 without this, and within 0.07 with it. It also cancels the bias of integer truncation. |
| Rows are subsampled to the row bound, not weighted | The synthetic rows must pass through the same rounding as the real ones. |

## Tuning

BRFSS in 60 sites of 4,300, with votes of 25,000 rows and 100,000 rows of the view. One run each; runs differ by about 0.002.

| Norm clipped away | Limit of a node's noise | Other changes | Mean AUC | Size kept by coefficients |
|---|---|---|---|---|
| 6% | 0.5 | | 0.682 | 46% |
| 30% | 0.5 | | 0.697 | 57% |
| 30% | 1.0 | | 0.703 | 63% |
| 30% | 1.5 | Label model 30% in place of 45%; less for the provisional label; fewer nodes for noise | 0.706 | 64% |
| 50% | 1.5 | Full Newton steps | 0.702 | 58% |
| 30% | 1.5 | Rare classes scaled up further; half for missing and scale nodes | 0.702 | 59% |
| 30% | 1.5 | Twice the noise in a weight; full steps | 0.704 | 62% |

At ten sites of 200,000, clipping 30% was worse than 6%: a mean error of 0.051 against 0.037. So both settings now follow the noise in one
weight. The label model kept its 45%, because most readers want the label.

## Screening

At the floors, without calibration, by two of three validators:

| Change | Honest generators of 8,000 lab patients at epsilon 0.1 rejected |
|---|---|
| The network | 1 of 30 |
| The chain draws a faint label, with its noise limited to 0.5; 0.7 and 1.0, with more budget | 29 of 30; 16 and 3 of 20. The last two also failed `label_range` for 5% and 8% of narrow tables. |
| A label model for every label of two classes | 2 of 20 with 45% of the budget; 5 of 24 with three quarters of the remainder |
| That model's noise limited to 1.2 in place of 0.8 | 0 of 24 |

I expected less noise to pass more often. But `label_signal` excuses a lost signal by the noise that replaces it, so a well-shrunk label looks
permuted. With `cirrus-bench attack screen`, 20 sites and four tables, 0 of 1,080 honest batches were rejected, and 224 of 224 with an edited
trigger in 0.3% to 10% of their rows. The other poisons were not run again.

## A bias in rare pairs

An independent tester (a model) found that an odds ratio of 0.88 between two rare values became 1.52 in the view of ten sites of 25,600. I had
seen such errors, and taken them for noise. The table has the log odds ratios among 16 independent flags, whose noise is about 0.5.

| Variant | Mean | Median |
|---|---|---|
| As first built | 0.27 | 0.36 |
| Less clipping; no ridge on intercepts; more synthetic rows; a decaying rate | 0.26 to 0.27 | 0.34 to 0.36 |
| Without noise | 0.00 | −0.01 |
| The Hessian fixed after the warm-up | 0.14 | 0.24 |
| The Hessian of independent columns | −0.24 | −0.18 |
| The Hessian at half of each logit's weights | 0.08 | 0.16 |

A rare pair's curvature is exponential in its weight, so Newton steps undo negative noise faster than positive noise. Halving whole weights slowed
sharp rules: women got 3.6% of a test that only men have, against 1.6%. So only the part that can be noise is halved, which gives 1.9%.
Some bias remains: at 60 sites of 4,300, a log odds ratio of −0.4 between two rare values still comes out as 0.1 to 0.2.

## What got worse

- **Pairs of columns in one generator.** The two-way error rose from 0.030 to 0.040 on Adult, from 0.058 to 0.073 on the sepsis patients,
  and from 0.028 to 0.041 on their hours. Histograms get 12% of the budget in place of 25%, and the network measured pairs directly.
- **Sharp rules.** A class that is a sum modulo 5 is right in 76% of rows, a band around another number in 86%, and a label that is a
  threshold in 95%. The network passed 90% on the first two.

The replay audit found a bug that no test of quality had: for a numeric outcome the histogram's last group was taken for the missing code,
every weight became NaN, and the planted patient moved nothing. The audit's lower limit on that movement failed.
