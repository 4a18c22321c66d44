# The site's label model

## The problem

With 60 sites of 200,000 patients, a model trained on the pool was worse than one trained on a single hospital's rows. A
study that replaced one step at a time put the largest loss in the generator's labels. The loss remained at epsilon 1000:
a sparse joint model counts correlated evidence twice, and that bias does not average out over sites. A flag in 0.3% of
patients, with about 100 events, was also measured with noise of 168 rows.

A NumPy prototype with floating-point noise had shown that a private logistic model fixes both. It handled two classes and
one row for each patient, and it hurt 20 small diabetes sites.

Tuning used seed 1 of a simulated alliance with known risks, and the first split of each public table. "Pool" below is the
AUC, at other hospitals, of the mean of 21 or 28 sites' logits, extrapolated to 60 from its two halves. One run varies by
about 0.001. "Single" is the mean AUC of one site's logits. Own rows give 0.788 (outcome in 7%) and 0.791 (0.5%).

## Integer gradients without whitening every row

The noise must be added to whitened gradients, or rare features drown. Whitening a row's 1,170 features costs 2.7 million
operations, and 2 million whitened rows do not fit in memory, so the obvious use of `QuantizeVector` costs minutes a step.

The gradient is instead linear in two small integer statistics: the sum of residuals for each code, and the sum of residuals
times each product of two quantized scores. Whitening is a public integer matrix that is applied to those sums. The result
equals the sum of the rows' integer vectors exactly, and a test checks that patient by patient. Each row's norm is computed
once, and limits its integer residual in every step.

That needs a whitening with structure: full among the main effects, and diagonal among the pair features, which are products
of principal components and so nearly uncorrelated. The pool reached 0.795, against 0.793 for the prototype's view with
full whitening, so little or nothing was lost.

Residuals have two 7-bit digits so that float32 products are exact. One digit with stochastic rounding would halve that work.
It was not built, because per-row randomness would defeat the replay audit.

## No dense Hessian

The prototype solved dense systems, which grow with the square of the classes. The mean of linearized targets equals one
Newton step from the mean of all points with the mean of all gradients. That step needs only products with the Hessian,
which come from 40,000 synthetic rows through the same two statistics, for any number of classes.

## What was tried

| Outcome in 7%, half of the budget | Pool | Single | Kept of log odds 1 in 0.3% |
|---|---|---|---|
| 12 steps, logit noise up to 0.8 | 0.7947 | 0.741 | 89% |
| **6 steps** (half the passes over the rows) | 0.7949 | 0.748 | 83% |
| 6 steps, **30% of the budget** | 0.7941 | 0.737 | 93% |
| Logit noise up to 0.4 | 0.7931 | 0.771 | 90% |
| No pairs | 0.7871 | 0.759 | 94% |
| A Wiener filter for each feature, not one ridge; noise 0.4 and 0.55 | 0.7932, 0.7932 | 0.767, 0.742 | 86%, 96% |

| Outcome in 0.5% | Pool | Single | Kept |
|---|---|---|---|
| 45% of the budget, with pairs (21 sites) | 0.7984 | 0.729 | 27% |
| **No pairs** (21 sites; 28 sites) | 0.7991; 0.8030 | 0.731; 0.737 | 38%; 60% |
| 30% of the budget | 0.7995 | 0.730 | 46% |
| Logit noise up to 1.1 | 0.8023 | 0.713 | 74% |
| Prior of 1.5 for categories; 10 steps; clipping at the 5% quantile | 0.8030; 0.8017; 0.8018 | 0.733; 0.737; 0.737 | 61%; 58%; 61% |

A wrong guess: noise of 0.8 in one site's logits would ruin the quality of a single generator, so the model could serve only
large sites. LightGBM on one generator's rows does not learn noise that is spread over hundreds of features. With half of the
budget, its AUC went from 0.908 to 0.909 (Adult), 0.761 to 0.765 (sepsis), 0.650 to 0.662 (diabetes) and 0.843 to 0.843
(BRFSS), and a noise limit of 0.4 was no better.

The cost is in the other columns, which lose budget: two-way errors rose by 11 to 13%. The label marginals now only give a
starting point, so they get 4% and not 18%, and the histograms keep their 25%. That halved the rise.
[The transport](dense-correlations.md) removes the rest on sepsis, but not on Adult, where 15% of the budget for the label
model left the error at 0.030 and lowered the AUC to 0.905. Removing the label from the rounds' candidates changed no error.

## Small sites

Pairs are what hurt. AUC of LightGBM on the published rows, one run each:

| | Network's labels | With pairs | Without |
|---|---|---|---|
| Diabetes, 20 × 4,100 | 0.632 | 0.633 | 0.650 |
| BRFSS, 60 × 4,300 | 0.821 | 0.829 | 0.831 |

Pairs are now fitted only if a minority class has 400 times as many rows as the gradient's noise. These single runs vary
by 0.01 on diabetes, so the view's own label model was then scored on six splits:

| Diabetes, 20 × 4,100 | Mean AUC (standard error 0.004) |
|---|---|
| Network's labels | 0.625 |
| Label model without pairs | 0.628 |
| Logit noise up to 0.5; up to 1.15 | 0.618; 0.639 |
| **Prior of 0.4, not 0.8, for categories of more than two values** | 0.641 |

The 0.650 had been luck, and more shrinkage was worse. One ridge serves all features, so the hundreds of values of wide
categories took the noise allowance from the curves. Flags keep the wider prior, because rare risk factors need it.

The final check then found the sepsis table, with 2,300 events, below the network's labels. Over ten splits its AUC was 0.759
with those, 0.753 with 30% of the budget, 0.756 with a noise limit of 0.55, and 0.763 with 45%. So 45% now applies up to 3,500
events, not 1,700. Its two-way error is then 0.058, against 0.057.

## Labels that are not smooth

The existing test whose class is an exact function of age and sex fell from over 90% to 79% of rows correct. A diagnosis that
is defined by a threshold would suffer likewise. The fit therefore first compares, on synthetic rows and so for free, the
network's log loss with the best that a logistic model could reach. If that is 15% higher, the network keeps its labels, and
the reserved budget measures the label marginals again. The public tables are at 4% or less. A first rule measured the gap
against the label's entropy, and missed the test's case (9% of it) at a limit that spared noisy networks.

## Drawing the labels

Times are for 20,000 rows of 34 numbers, on an overloaded machine where the network took 3.5 to 6.5 ms.

| Design | Time | Commit |
|---|---|---|
| The view's evaluator: a triangular product of about 100 inputs for every row | 7 ms | c48aa57 |
| Clamp the pair terms, and skip them when the draw is decided at both ends; two classes only | 4.3 to 4.8 ms | bb709c5, "Draw a table's labels from a private logistic model" |
| **Diagonalize the pairs to 31 components, and sum one cache line for each cell** | 1.8 to 2.1 ms | 0fc1846 |

The sum in Go, four lanes to a 64-bit addition, took 5.2 ms against 1.1 ms in AVX2, so it has a kernel.

## Result

Through the consensus view and LightGBM, on two seeds that were not used for tuning. These batches predate the tighter prior
for wide categories; no other later change applies to them.

| | Outcome in 7% | Outcome in 0.5% |
|---|---|---|
| AUC at other hospitals, minus own rows' | +0.0036, +0.0042 | +0.0035, +0.0059 |
| Kept of log odds 1 in 0.3% | 99%, 98% | 38%, 51% |
| Age ≥ 65 | 0.756, 0.752 | 0.752, 0.752 |

What got worse: for the outcome in 0.5%, the published view is 0.017 and 0.023 below own rows, where the network's labels had
matched them on the tuning seed. A million drawn labels hold 5,000 events, and each site's logits are noisy by design. The
consensus view averages the logits first.
