# Enforcing constraints

**Problem.** Noise fills impossible cells: 24% of one view's pregnant patients were male.

| Option | For | Against |
|---|---|---|
| Mask cells inside each sampler | No draw is wasted | Every stored and future sampler needs it, and a predicate can span any columns |
| Set a broken row's cells to missing | One pass | It invents missingness, fails `IS NOT NULL`, and outdates the row's probabilities |
| Redraw the row (chosen) | It is the closest distribution to the model, in relative entropy, that keeps the constraints | Its cost is 1 over the passing share, and it lowers the share of values that take part in many violations |

Only the last was built. After 100 times the requested rows it fails, and names the constraint that is broken most. A fallback to
copies or to a fixed row would be a silent wrong answer. A pinned view must never fail, so a fit is refused below 2%.

Rejection also conditions an outcome that a constraint names, so the forbidden classes' probabilities become 0 and the rest are
scaled. That is skipped for a constraint with two outcomes, which would put one's value into the other's prediction.

**Measured** once, with the Bayesian network, on six live sites of 10,000 simulated patients at epsilon 1. The rules were that only
men have a PSA result, and that only women under 55 are pregnant. All 30 constrained batches were accepted.

| Of 600,000 rows | Women with PSA | Pregnant men | Share with PSA | Share pregnant |
|---|---|---|---|---|
| One site's 10,000 real rows | 0 | 1 | 17.5% | 3.7% |
| Published | 3,376 | 4,699 | 17.4% | 3.4% |
| Consensus | 5,806 | 3,802 | 17.6% | 3.4% |
| Published, constrained | 0 | 0 | 17.1% | 3.1% |
| Consensus, constrained | 0 | 0 | 16.2% | 2.8% |

So a rare constrained value loses share twice, at the site and in the view. A model that learns empty cells would lose less.

**Poison.** Those 30 batches stood for 30 publishers, of which 3 gave the label to all women over 70 with glucose above 140. That
moved the view's log odds there by 0.057 without constraints and 0.052 with them. Three that published only men with a PSA result
moved the share of women by 0.000 and 0.002. Neither attack was adaptive. Rejection leaves the odds between two allowed classes of
a row as they are, so an outcome's bound still holds; shares of the other columns have no such argument.

## Restoring the shares

**Problem.** That loss was far larger at small sites, whose models barely learn which cells are empty. With NHANES (CDC) in ten sites of
4,400 at epsilon 1, and the rule that only women up to 55 are pregnant, 2.83% of the patients were pregnant, 2.7% of the view's
rows without the rule, and **0.34%** with it. At sites of 200,000 it was 2.15%. Declaring a true rule made a prevalence wrong, silently.

**Choice.** After a fit, of a generator or of the view, the intercepts and cut points are set again, so that the *valid* rows have the
released shares. That is iterative proportional fitting: each of 16 rounds draws 100,000 rows, and moves each value's share by half of its
error in logarithms. It reads only released values, changes no weight, and needs no new format. All columns take part, because
drawing more pregnant patients also draws more of their other values.

| Attempt | Result |
|---|---|
| Half steps, halved again after an overshoot | Five flags that must be equal correct the same error five times: a share of 20% ended at 99.8%. A step that raises the divergence is now undone. |
| Leaving out a value that has no valid row in this round | An overshoot then hides its own error. A value now counts once any round has had it. |
| Keeping at least 20% of the rows valid | Those five flags need 8%, and stayed at 0.8%. The limit is 5%, above the 2% at which a model is refused. |

**Result,** on live sites, once: pregnant patients are 3.3% of the small sites' view, which is within their noise, and 12.6% of the women
under 35, against 1.6% before and 17.4% in truth. A value that no valid row can have is left alone. Where real rows break a constraint
so often that no valid rows have their shares, the result is only near them. A site's fit took 4.7 s in place of 1.8, on a busy machine.
At sites of 200,000, with the further rule that the exit follows the entry, pregnant patients went from 2.3% to 3.0%, and deaths from 8.8% to
11.2%, against 11.4% in truth.

## Predictions

**Problem.** `NAME_mean` was that of the draw before rejection: with `exit > entry`, 4 months below the drawn values. The probabilities had the same
fault under a constraint with two outcomes, which they skipped.

| Option | Cost |
|---|---|
| Keep rejection, and condition each prediction on the whole row being valid | It must sum over the later outcomes: 255 label models for a number, or 255² levels for two numbers |
| Average the valid ones of 64 redraws | Noise of an eighth of the outcome's spread, and 64 times the work |
| **Draw each outcome among its allowed values** | One evaluation of the constraint for each level |

Only the last was built. A constraint belongs to the last outcome that it names, so no row is rejected for it, and the prediction is the very
distribution that was drawn from. The compensation of shares assumed that a model draws the shares that it is given; it now counts the valid rows.

**Later outcomes.** A value that left a later outcome no allowed value was still predicted as allowed, and its rows were rejected: with `first <= second <= third <=
limit_day`, the mean of `first` exceeded `limit_day`. `levelFilter` now searches the later outcomes' levels, and caches each result by the codes that their
constraints read. That needs no model of those outcomes, because no row that can be completed is rejected. The search is NP-complete, so it stops at a mean of 4,096
trials for a row. It costs nothing unless a constraint names an outcome and a later one is constrained too. `TestPredictionsAreThoseOfTheValidRows`, which has
four such outcomes, took 12.6 s in place of 8.4 (one run each, on a busy machine), mostly in the cache's lookups.

## Equalities

Rejection and compensation [failed for an equality of numbers](bugs/research/equality-constraints-distort-columns.md), so such a constraint is now solved.
