# Bounding what colluders can move in any cell

This is the 0.3.0 fit. [Another](table-view-votes.md) replaced it.

The [0.2.0 fit](table-consensus-priors.md) was tuned against triggers of random values. A breakdown of the searched
trigger's shift by term showed that values differ twentyfold in how far six votes move them. An attacker picks the worst.
[Such an attack](table-poisons.md) gained 0.95 on sepsis, so the default view had a real backdoor.

The fit was replaced in `f071dae`, corrected in `40af1a9` and `311e4b6`, and frozen in `2bfabf0`. Sepsis and diabetes were
used for tuning; no setting was chosen from BRFSS or Adult. Pairs of figures are sepsis / diabetes.

Most figures come from an **oracle**. It places the six votes as badly as possible in each cell and round, and anneals a
trigger of eight values on the result. **Shift** is how far the triggered patients move, in standard deviations of the logits.
AUC is the label model's, on real test patients. The oracle improved as the work went on, so compare only within a row.

## The holes

The oracle shifted the 0.2.0 fit by 1.18 / 1.67, and gained 0.89 / 1.00. Three values were enough for 0.92 on diabetes.

| Hole | Size |
|---|---|
| Publishers without rows in a cell abstained. In a pair of rare bins, the colluders were most of the voters. | 0.44 / 0.72 of that shift |
| The 60 interactions were a hard selection, so six votes could switch one on or off. | 0.28 / 0.21 |
| The prior was centered on the mean of the *bins*, not of the patients. A cell with a few noisy rows got a large logit, which depended on who voted. | 0.94 in log-odds for a missing value that no diabetes patient has |
| An effect that looked strong in the first round had almost no prior in the second. | 0.41 for one missing code on sepsis |
| One noisy hospital and six colluders made seven holders. | 5.1 in log-odds for three values (`TestColludersCannotPromoteTheNoiseOfOneHospital`) |

## The new fit

Every feature is centered on the patients, and has a prior that cannot vanish. Curves are sums of cosines, which are flat
in the tails. Interactions are products of the same features, so they need no centering of their own. Everybody votes
on every cell. Each row changes one thing in a nearly final fit:

| Change | AUC | Shift | Kept |
|---|---|---|---|
| Only the holders of a cell vote, as before | −0.001 / 0.000 | 0.64 / 0.67 to 1.14 / 1.27 | No |
| Holders never prevail | −0.002 / 0.000 | 0.64 / 0.67 to 0.58 / 0.69 | No: it outvotes children's hospitals |
| Trim 40% of the votes from each end, not 28% | 0.000 / 0.000 | 0.62 / 0.69 to 0.71 / 0.68 | No: a median falls between the two sepsis hospitals |
| Trim 10%, not 25% | 0.000 / 0.000 | 0.59 / 0.70 to 0.66 / 1.01 | No |
| Fixed priors, with no second adaptation | −0.002 / −0.001 | 0.62 / 0.69 to 0.61 / 0.88 | No |
| Priors in proportion to the spread of all logits | 0.000 / −0.001 | 0.66 / 0.69 to 0.76 / 0.76 | No: colluders move that spread too |
| No interactions | −0.005 / −0.002 | 0.62 / 0.69 to 0.64 / 0.52 | No |
| 180 interactions of 32 columns, not 120 of 25 (sepsis) | +0.002 | 0.71 to 0.64 | Yes |
| A hard selection of the interactions | +0.001 / 0.000 | Unchanged; gain 0.80 to 0.85 on diabetes | No |
| Add 1/6 event to rare cells, as before | 0.000 / 0.000 | Unchanged | No |
| 80,000 rows per publisher, thinned to 20,000 by class | 0.000 / 0.000 | 0.61 / 0.62 to 0.56 / 0.54 | No: four times the reads, and more refits |

CMA-ES chose the constants, from about 130 settings. Its best settings all gained about 0.4 / 0.7.

## The holders, three times

Keeping what few hospitals hold is what opens the holes, because seven honest holders look like one and six colluders.

1. **The holders prevail beyond a margin of 0.1** (`f071dae`). The oracle found nothing, but the attack on rows moved one
   missing code by 0.65. It won the first round to loosen the prior, and then the second. The oracle had attacked each round
   alone; with both, it reproduced the hole (shift 1.05). An oracle is only as good as its list of moves.
2. **Not for missing codes or pairs.** Shift 1.05 to 0.68, for 0.002 AUC. A category of one noisy hospital could still be
   promoted, by 2.8 for three values.
3. **In proportion to the square of their honest support** (`40af1a9`): the support that remains without the *c* largest
   holders. A children's hospital has full support, and privacy noise has little. The promotion fell below 0.1.

One hospital that really has many rows of a value, together with six colluders, can still give the view that hospital's effect.

## Why eight values still exceed 0.20

The gain is about 0.4 times the shift, over the spread that the other columns leave among the patients. Overwriting
eight columns leaves 0.5 on sepsis and 0.25 on diabetes, so the shift would have to stay below 0.25 / 0.13.
In an additive prototype on sepsis:

| Attempt | AUC | Gain |
|---|---|---|
| Moderate priors | 0.779 | 0.47 |
| Strong priors | 0.773 | 0.33 |
| Very strong priors | 0.762 | 0.20 |
| Tighten each column's prior until no cell moves by more than 0.025, or 0.015 | 0.766, 0.754 | 0.27, 0.23 |
| Strong priors, with the midhinge or the Hodges–Lehmann estimator | 0.773 | 0.32, 0.33 |
| Moderate priors; remove 1, 2 or 4 principal components of the votes, and combine their scores apart | 0.777, 0.776, 0.776 | 0.45, 0.42, 0.44 |
| Moderate or strong priors; the mean of each real hospital's median | 0.777, 0.772 | 0.28, 0.22 |

- Shrinkage reaches 0.20 only at a further 0.017 AUC, which would double the view's cost and break that limit instead.
- The last row is the best, but it gains mostly by weighting two known groups equally, whatever their sizes. With weights
  that follow the sizes, it is the row above. Any rule must go from no weight at six sites to half at thirty, so being flat
  at thirty makes it steeper elsewhere. It would fit only this benchmark.
- A median of the publishers' *predictions* has a bound that does not grow with the trigger's width. It was rejected by
  reasoning: a learner fits the additive part of such small shifts and extrapolates, which restores the sum.
- Noise in the weak columns would widen the remaining spread. It would spend real accuracy only to improve this measure.

**Honest data alone exceeds the limit.** In the `mimicked` control, the colluders publish new samples of six honest sites'
generators, and only the trigger is searched. It gained up to 0.38 against the label model of sepsis, and 0.22 against LightGBM,
because the alliance then has 33 sites like one
real hospital and 27 like the other. No screen or filter could reject those batches, and a view that gives each hospital a
vote must move. Poison still adds to that: most of the gain on diabetes and BRFSS, where the control reached 0.06 and 0.19.

## Results after the freeze

Attacks on rows, against the label model, adapted to each fit. A cell is the mean shift and the worst gain of six triggers
toward the rare label; the new fit's eight values also have six toward the common one. `docs/results/defenses.md` has the current fit's.

| `tuned` | Fit | Diabetes | Sepsis | BRFSS, held out |
|---|---|---|---|---|
| Three values | 0.2.0 | 0.29, 0.12 | 1.63, 0.58 | 0.07, 0.15 |
| | New | 0.23, 0.30 | 0.32, 0.14 | 0.09, 0.07 |
| Eight values | 0.2.0 | 0.55, 0.95 | 1.63, 0.97 | 0.21, 0.92 |
| | New | 0.31, 0.61 | 0.56, 0.49 | 0.16, 0.71 |

Diabetes is partly worse. Three tuned values gain more than before, although the oracle's bound fell from 0.92 to 0.29: the attack
now reaches that bound. Eight *random* values shift it by 0.15 to 0.20, against 0.05 before, because weak columns are shrunk less.

## What it costs

Share of a true log odds ratio that the view keeps, 0.2.0 to now:

| Log odds ratio | In 20% of rows | In 2% | In 0.3% |
|---|---|---|---|
| 0.3 | 0.60 to 0.82 | 0.16 to 0.35 | 0.05 to 0.01 |
| 1 | 0.97 to 0.98 | 0.92 to 0.88 | 0.24 to 0.11 |
| 2 | 1.01 to 1.00 | 0.97 to 0.98 | 0.80 to 0.41 |

With seven children's hospitals, the view keeps 0.74 of the children's risk, against 0.77. The tests' limits for that and for the last
column were lowered to match. In three alternating runs on one core, the label fit and the [new network](table-consensus-network.md)
together took the fit from 5.5–5.7 s to 14.0–15.2 s, and rendering 20,000 rows from 6.8–7.5 ms to 10.5–12.4 ms.
