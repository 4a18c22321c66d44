# The table view from cached votes

The 0.3.0 view lost to one hospital's own rows (AUC .777 against .788 at other hospitals) and kept 2% of a log odds
ratio of 1 in 0.3% of patients. Its priors scaled with the row count and adapted to the pool, so they erased rare effects,
and each refit read every publisher's rows again. `301d4bc` replaced the label fit; its parent has the old one.

Tuning used the first seed of a simulated alliance: 60 sites of 200,000 patients, 37 columns, an outcome in 7% or 0.5%.
Unless stated, figures score the label model directly on test patients of 12 other sites. The generators' privacy noise has
no seed, so only figures within one table share their batches.

## A vote needs no shared basis

The prototype fitted all votes in one basis, derived from the pool's shares, and froze that basis for many fits. That
needs a rule for when to unfreeze it, after which every vote is recomputed; and a recalled site stays in the basis until then.

Instead each vote is fitted in the basis of its own shares and stored as a function of the codes. The combination converts
it to the current basis by least squares. Pair terms that were centered on the site's patients are re-centered on the pool's,
which moves part of them into the main effects. The conversion is under 5% of a combination, and a vote never expires.
The shared basis was not built, so there is no direct comparison; with the prototype's windows the AUC was .7915 on
these batches, against the prototype's .793 on its own and a ceiling of .794 from averaging the sites' own models.

## Windows

Half-width and pair offset are in shares of the publishers. The bound is the card's, for 1 / 3 / 8 values.

| Half-width, pair offset | AUC, 7% | Bound, 7% | AUC, 0.5% | Bound, 0.5% |
|---|---|---|---|---|
| 0.2, 0.05 (prototype) | .7915 | .43 / 1.05 / 3.35 | .7966 | .48 / 1.27 / 2.88 |
| **0.2, 0.025** | .7922 | .43 / 1.07 / 3.52 | .7966 | .48 / 1.27 / 2.92 |
| 0.2, 0 | .7926 | .43 / 1.08 / 3.70 | .7964 | .48 / 1.27 / 2.98 |
| 0.3, 0.05 | .7916 | .50 / 1.16 / 3.68 | .7966 | .49 / 1.35 / 3.09 |
| 0.4, 0 or 0.05 | .7929 | .64 / 1.49 / 5.15 | .7969 | .55 / 1.55 / 3.70 |

With only five publishers for each colluder, the least for which a view is served, that offset let eight values shift by 2.7. An offset of 0.125 gave 1.45 and cost
.002 AUC (30 publishers, 7%). So the offset is now the colluders' share of the publishers minus 0.075.

Wrong guess: that trimming explained why only 23% of the rare effect survived at 0.5%. The plain mean kept 26%. A site's
200,000 rows have a median of 3 or 4 events with that flag, and its private model's estimate has a standard deviation above 1.

## The bound

Replacing *c* votes moves each order statistic by at most *c* ranks, so each coefficient has an exact interval. A trigger's
effect is linear in the coefficients. The prototype bounded the shift for six known publishers; a card must hold for any six,
and that doubles it, since half of a fixed six already lie above the window.

| Considered | Why not |
|---|---|
| Report the largest bound that a search over triggers finds | Not an upper bound. The relaxation in use is 2 to 20% above the bound of the tuned attack's final trigger. |
| Require the same *c* publishers in every coefficient | Estimated at 1.2 to 1.6 times tighter; it needs every publisher's rank in every coefficient. Not built. |

The tuned attack reaches 30 to 60% of its trigger's bound. The old attack maximized attack success, and spent most of its search
on leaving patients at the threshold; the new one starts from the trigger with the largest bound, and labels rows by a model
that pushes each coefficient in the direction of that trigger's effect.

## Refreshes

Every site adds a second generator, with 100,000 rows. Cells are AUC and the kept share of the rare effect; without the refresh they are .7915 and 92%.

| Weights within a site | Epsilon 0.1 | 4,000 patients at epsilon 1 |
|---|---|---|
| Newest only, as in 0.3.0 | .7674, 26% | .7279, 3% |
| Equal | .7855, 55% | .7825, 45% |
| Signal-to-noise ratio, squared | .7909, 82% | .7915, 91% |

Weights by epsilon alone cannot work for the second column, and the patient count is not published. The ratio comes from the correlation
with a preliminary consensus, with each cell scaled by its typical vote, so that weak effects count as much as strong ones. Squared, it
still gave the noisy generator a median weight of 10%, so the exponent is 4.

On the second seed, with the final generator, that still lost .0006 to the refresh at epsilon 0.1 (.7923 to .7917). A shrunk generator can correlate better with the
consensus than a full one, whose noise would have averaged out, and at one site it got 93% of the weight. A factor for the slope on the consensus did not help (.7916).
A factor of epsilon squared did (.7923). That factor was chosen on the seed that the manual reports.

## Deviations

The first measure was the trigger on which a vote is furthest from the view, in standard deviations of the votes. **It found none of 12 poisons**:
colluders scored 0.6 to 1.3 and the worst honest site 3.1. A private label model has noise of up to 0.8 log odds by design, which hides 0.3% of edited rows.
The honest outliers were missing values that only privacy noise had produced.

| Step | Worst honest score | Poisons whose colluders all rank first |
|---|---|---|
| Distance from the view (60 sites, 6 colluders) | 3.1 | 0 of 12 |
| A floor on the spread of sparse cells, and the most extreme subgroup under the generator's own model (20 sites, 2 colluders) | 1.7 | 8 of 10 |

The second measure ignores the privacy noise, because the vote reproduces it. It uses a lower bound of the odds ratio, not a
significance: with unlimited synthetic rows, any misfit is significant. The two misses were 10 rows in a batch and a smooth push by a factor of 1.5.

## What got worse

On the resampled sepsis sites, LightGBM reaches .775 from this view and .781 from the 0.3.0 fit of the same batches (published rows: .789; 557 test events).
The label model itself scores .781, and tighter priors lowered that (pairs: .778; all: .775), so the loss arises when a small learner is fitted to the view's rows. The cause was not found.
On the other labels that were compared on the same batches or with the earlier figures, the new fit was equal or up to .005 better.

The resampled public tables were measured with generators that had the private label model, but not yet the scatter matrix.
