# Fitting the chain by indirect inference

**Problem.** Fourteen noisy Newton steps, of which eight were averaged, [biased rare pairs upward](chain-generator.md#a-bias-in-rare-pairs). Each iterate
had three times the noise of the result, and a rare pair's curvature is exponential in it. The steps also ignored that clipping flattens the gradient, so
rare effects had not converged.

## Design

Release the mean clipped gradient at one point, and then solve for the weights whose *samples* have that gradient at that point. The solution is a
monotonic function of one noisy statistic, so its median is unbiased, and the view takes a trimmed mean. Solving costs no budget. Three small releases
(2%, 4%, 10%) find the point, and each passes its remaining gap on to the next. The Hessian is weighted by each node's clipping factor. A fit reads the
real rows 4 times in place of 14.

## Sensitivities

| Release | One patient's term | Bound |
|---|---|---|
| Chain gradient, 4 times, with shares that sum to 1 | Unchanged: `quantizeResiduals` verifies in integers that each of at most *B* rows has a norm of at most 65,472. The scale's new residual is a function of its own row and the point, and is computed before that test. `IsPrimary` now has a second curve; the mask and `measureFeatures` both read it. | 65,472 *B* |
| Label gradient, 6 times, for 99% of a label model's share | Unchanged | Unchanged |
| Label errors, at most once, for the last 1% | Each row adds its weight to one of two cells, by its own codes and the released model. | *BW*, as for any histogram |

The point, the scales, the clipping norm and the decision to count errors depend only on released values and on samples whose seeds are constants or released values. The priors act on
released gradients only. Real rows are read in the one `sumGradients` of `releaseStatistic`, and in `releaseErrorCount`.

## Sharp rules

| Change | Threshold label wrong | Sum modulo 5 right | Band right |
|---|---|---|---|
| Before | 5% | 76% | 86% |
| Indirect inference | 4.5% | 76% | 86% |
| The label model's logits are scaled until it expects as many errors as it makes | 0.7% | 95% | 86% |
| Scale nodes read the second curve | | 96% | 89.2% |
| The scale matches the squared error in place of the likelihood | | 96% | 90.2% |

I expected more steps to fix the band; twelve releases changed nothing. A logistic error that is fitted by likelihood to a uniform one leaves 11% outside
it, and overstates a normal one's variance by 7%. Learning empty cells from pair tables was not built: at 200,000 rows a cell's noise is about its count.

## Strong effects

A ridge shrinks a weight of 3 ten times as far as one of 0.3. So tests that are ordered together were missing together less often than under the network,
which also hid poison from the screen. The prior's slope is now at most twice the gradient's noise (Huber), and falls again for missing nodes. The
table has the mean correlation of the simulator's 64 strongest pairs of missing indicators, which is 0.81, in one or two fits.

| Prior | 16,000 patients | 40,000 |
|---|---|---|
| Ridge | 0.47 | 0.65 |
| Slope at most 2.5 times the noise | 0.46 | 0.70 |
| At most 2, and a missing node's noise up to 0.35 | 0.54, 0.58 | 0.68, 0.70 |
| The slope of missing nodes falls | 0.61, 0.64 | 0.78, 0.79 |
| **Their noise up to 0.25** | 0.67, 0.74 | 0.77, 0.79 |

A falling slope for every node lets noise escape too: it raised the error at small BRFSS sites from 0.243 to 0.273. So it did for all missing nodes, which
we saw only in the deviations: one to three of 60 honest large sites were marked for effects of 10 log odds on a vital sign that 1% lack. It now falls only between
two columns that are missing in 5% to 95% of the rows, which gives 0.74 and 0.77.

## Tuning

One run each on split 21 of BRFSS. The error is that of 32 adjusted log odds, and the shift is the card's search for 8 values on the worst column.

| 60 sites of 4,300 | Mean AUC | Error | Size kept | Shift |
|---|---|---|---|---|
| Before | 0.707 | 0.233 | 63% | 2.3 |
| Indirect inference | 0.717 | 0.229 | 64% | 3.3 |
| Full steps, higher curves halved, curvature floor 0.01 | 0.715 | 0.216 | 63% | 3.5 |
| The same, with a weight's noise up to 1.5 in place of 0.5 | 0.715 | 0.194 | 75% | 6.3 |
| ... and a node's up to 2 | 0.710 | 0.215 | 75% | 8.3 |
| ... or rare features scaled further; or 45% clipped | 0.717 | 0.178 | 70% | 10.2; 8.4 |
| Floor 0.04, a node's noise up to 1.0 | 0.716 | 0.215 | 70% | 2.9 |
| Floor 0.02, a weight's noise up to 0.3 | 0.716 | 0.186 | 71% | 2.2 |
| Huber prior, a node's noise up to 0.6; 0.9 | 0.710; 0.715 | 0.243; 0.237 | 50%; 60% | 1.8; 1.9 |
| **Huber prior, up to 1.3** | 0.718 | 0.248 | 65% | 2.1 |

| 40 sites of 25,600 | Error | Largest | Size kept | Shift |
|---|---|---|---|---|
| Indirect inference, a node's noise up to 0.55 | 0.076 | 0.32 | 86% | 1.7 |
| Up to 1.3, higher curves halved, floor 0.01 | 0.065 | 0.18 | 90% | 1.7 |
| The same, with a weight's noise up to 1.5 | 0.061 | 0.31 | 95% | 2.6 |
| Huber prior, a node's noise up to 0.6 (we chose 0.9) | 0.055 | 0.16 | 93% | 1.8 |

| World 21, 60 sites of 200,000 | Mean AUC minus own rows' | On the 8 rare flags | Shift |
|---|---|---|---|
| Ridge, a node's noise up to 1.3, floor 0.005 | +0.003 | −0.010 | 3.5 |
| **Huber prior, up to 0.9** | | −0.010 | 2.8 |

Less shrinkage keeps more of each effect, and widens the votes' spread as much, so the goal of 85% at small sites conflicts with the limit on poison.
Among 16 independent flags, the median log odds ratio fell from 0.16 to 0.04 at equal noise.
