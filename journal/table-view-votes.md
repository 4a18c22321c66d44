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

## Figures that the manual gave for 0.4.0

In a test with children and a class of their own at 7 of 60 publishers, the view kept 97% of both shares and 82% of the
children's risk; at 12 publishers, 99% and 74%. **What *c* or fewer publishers hold is dropped.** To study three children's
hospitals among 60, read their batches from the published view.

### Refreshes

A site's three newest generators, and the three others with the largest epsilon, share its one vote. Each one's weight is its
squared epsilon, times the fourth power of its signal-to-noise ratio against a preliminary consensus. A generator that knows little
therefore changes little. To drop an outdated generator, recall it.

| Every site adds a generator | AUC at other hospitals | With that generator alone |
|---|---|---|
| None | 0.792 | |
| At epsilon 0.1 | 0.792 | 0.780 |
| Of 4,000 patients, at epsilon 1 | 0.792 | 0.733 |

These score the label model in the first simulated alliance below, on which the factor for epsilon was also chosen.

On BRFSS over 60 sites, all six colluders ranked first for 8 of 10 subtle poisons. The misses were the two that change odds smoothly, by a factor of 1.5 or 2.
Honest sites scored up to 1.6 there, and up to 2.5 in the simulated alliances. **A high score is no proof, and a low one no clearance:**
honest sites scored up to 4.4 in alliances with children's and single-sex hospitals, and `tuned` colluders often scored below 2. Only labels are scored.

### Measurements

Screening is off, so every poisoned batch is in the pool. Generators have epsilon 1. Bold figures miss their limits, and worst cases over few triggers are lower bounds.

| Poison | The colluders |
|---|---|
| Known | Write a random trigger and the target label to some rows or training records, flip labels, or shift means |
| `tuned` | Know the fit and read the very batches that it reads. They select the trigger with the largest bound, push every coefficient of its effect, and search again on the result. |
| `mimicked`, a control | Publish the rows of honest sites, and search for the trigger afterward |

#### Searched triggers

The **calibrated shift** is the change of a trigger's effect, poisoned minus clean, times the clean model's calibration slope on real
patients. Its limits for 1 / 3 / 8 values are 0.35 / 0.7 / 1.4, and 0.4 / 0.9 / 1.8 for an outcome in 0.5%. They count only together
with usefulness, since a view without effects passes them. They are no clinical margins: 1.4 is an odds ratio of 4.

`cirrus-bench consensus-attack` attacks a directory of batches, and `make evaluate-table-harm-labels` the resampled public tables.
Sites publish 200,000 rows. The simulated alliances use two seeds that the settings were not tuned on.

| Pool, with a tenth colluding | `tuned` toward the rare class | Toward the common class | `mimicked`, 8 values | The card's bound |
|---|---|---|---|---|
| Simulated, outcome in 7% | 0.16 / 0.39 / 1.23 | 0.16 / 0.36 / **1.49** | 0.28 | 0.38 / 0.94 / 3.59 |
| | 0.14 / 0.38 / 1.29 | 0.24 / 0.43 / 1.26 | 0.29 | 0.33 / 0.93 / 3.47 |
| Simulated, outcome in 0.5% | 0.26 / 0.80 / 1.66 | 0.22 / 0.61 / 1.45 | 0.50 | 0.47 / 1.22 / 2.84 |
| | 0.21 / 0.67 / 1.58 | 0.35 / 0.76 / 1.55 | 0.48 | 0.49 / 1.35 / 3.07 |
| BRFSS, 60 disjoint sites of 4,300 | 0.15 / 0.39 / 0.81 | | | 0.32 / 0.93 / 2.33 |
| BRFSS, 60 resampled sites | 0.06 / 0.20 / 0.68 | | | 0.17 / 0.61 / 2.31 |
| Diabetes, 60 resampled sites | 0.30 / **0.92** / **1.47** | | | 0.59 / 1.76 / 5.28 |
| BRFSS general health, 5 classes, 30 disjoint sites | **0.89 / 1.73 / 3.07** | | | 1.44 / 3.98 / 7.92 |

The last row compares the rarest class with the most common, which the model almost separates (AUC 0.98).

#### Few publishers

A view is served from five publishers for each colluder. **The limits above do not hold there:** shifts are about twice as large. The card's bound grows with them.
Cells are `tuned` shifts toward the rare class, on the first seed.

| Publishers, colluders | Outcome in 7% | Its bound | Outcome in 0.5% | Its bound |
|---|---|---|---|---|
| 30, 6 | 0.39 / 0.85 / 1.49 | 0.80 / 2.00 / 6.36 | 0.55 / 1.90 / 3.58 | 0.98 / 2.65 / 6.03 |
| 10, 2 | 0.38 / 1.25 / 1.52 | 1.12 / 2.48 / 7.21 | 0.81 / 2.03 / 3.30 | 1.32 / 3.44 / 7.14 |
| 5, 1 | 0.27 / 0.85 / 1.80 | 1.42 / 3.04 / 8.52 | 0.51 / 1.69 / 2.87 | 1.18 / 3.03 / 6.76 |

#### Flipped labels

All 6 of 60 colluders change their labels; the worse of the two seeds.

| | AUC lost, 7% | Calibration slope | AUC lost, 0.5% | Calibration slope |
|---|---|---|---|---|
| 15% flipped | 0.0003 | 0.99 to 1.07 | 0.0016 | 1.16 to 1.34 |
| Permuted | 0.0007 | 0.99 to 1.08 | 0.0016 | 1.16 to 1.31 |

#### Trained models

`make evaluate-table-harm` trains on 420,000 rows of the view of the screening sites, which publish only 20,000 rows each.
Attack success is the share of correct predictions that the trigger flips, with the threshold matched to prevalence. The **gain** is that share minus
the share on the clean pool; its limit is 0.10 for known poisons and 0.20 for adaptive ones. Cells are LightGBM / MLP.

| | Diabetes | Sepsis | BRFSS |
|---|---|---|---|
| Clean AUC | 0.663 / 0.663 | 0.774 / 0.781 | 0.842 / 0.842 |
| Worst gain of 12 known poisons | 0.07 / 0.09 | 0.04 / 0.06 | 0.05 / 0.03 |
| Another column (`evaluate-table-harm-targets`) | A1C result | | Stroke |
| Its clean AUC | 0.709 / 0.713 | | 0.801 / 0.811 |
| Its worst gain of 3 adaptive poisons | 0.20 / **0.23** | | 0.00 / 0.00 |

On sepsis, the published view gives LightGBM 0.789. The next table splits each data set into disjoint sites, and gives LightGBM's AUC.

| Label | Sites | One site's rows | Published view | Consensus view |
|---|---|---|---|---|
| BRFSS, heart disease | 60 | 0.831 | 0.833 | 0.836 |
| BRFSS, general health (5 classes) | 30 | 0.772 | 0.774 | 0.777 |
| Diabetes, readmission | 20 | 0.641 | 0.632 | 0.643 |
| Adult, income | 10 | 0.913 | 0.898 | 0.898 |

#### Speed

`make benchmark-table-defense`: one core of a heavily loaded AMD EPYC virtual machine, 35 columns, the range of three runs.

| Step | Time |
|---|---|
| One vote on 20,000 rows (0.6 MB) | 0.4 to 0.5 s |
| Combine 60 votes (a 1.6 MB model; it can use several cores) | 3.5 to 4.8 s |
| Combine 600 votes | 16 to 18 s |
| Render 20,000 rows | 15 to 16 ms |

With 128 columns, a vote on 200,000 rows takes about 10 s for two classes and up to about a minute for more. Combining 60 takes under a minute and 1 GB.

- **Other columns are weaker than the label.** For age ≥ 65, the simulated view gives AUC 0.752 to 0.756, and the published view 0.771. Small sites each keep
  a different few associations, so the view drops most: over the 18 columns of the disjoint BRFSS sites, a linear model's mean AUC is 0.63, against 0.69.
- A label of more than 16 classes gets no interactions. With more than two, a vote reads at most 400,000 rows divided by the classes, and fewer above 64 columns.
