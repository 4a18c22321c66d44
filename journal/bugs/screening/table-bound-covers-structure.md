# One publisher exceeded the card's bound 28 times

**Found by** the independent check of 0.5.0 (a model), in the area of poison.

**How it showed.** With one honest children's hospital among ten, a second publisher of children moved the effect of
age 0 by 2.2 log odds, where the card stated 0.08. With one honest holder of a class, a second holder moved an effect by
2.1, against 0.10. The poisoned version's card could show the small number.

**Cause.** The bound covered the coefficients only. The knots, the list of classes, the reference class, the inputs of
the pairs and the weights among a site's generators all came from the consensus, so colluders influenced them.

**Fix.** The served label model (`label_fit.go`) uses no shared basis:

- Main effects are combined for each code. Holders are found in fixed windows of a number's levels.
- Every class has a logit, relative to the vote's mean logit under the consensus prevalences.
- Pair weights are combined as each vote states them, and each input is the consensus of the publishers' own inputs.
- What still depends on other publishers has an interval: the centering shares, the prevalences, the inputs' values and
  their selection. A site's vote may lie anywhere between its generators'.

The knots remain for the generators' weights and the deviations, which the bound does not rely on.

Bounds now carry a `version`, from cluster version 4. A card omits bounds without it, and the fitter refits such a model.

**Rejected by reasoning.** A basis from the schema alone wastes its knots on empty ranges, and extrapolates
interactions linearly. Weights from a site's own generators alone cannot tell a noisy generator from a strong one.
Centering by each vote's own prevalences shrinks the effects of a specialist's class.

**Cost.** Two simulated alliances of 20 sites with 100,000 patients, at epsilon 1, on seeds that nothing was tuned on:

| | Before | After |
|---|---|---|
| AUC at other hospitals | 0.7808, 0.8069 | 0.7804, 0.8071 |
| Kept of log odds 1 in 0.3% of patients | 82%, 92% | 82%, 90% |
| `tuned` shift for 1 / 3 / 8 values, first alliance | 0.19 / 0.43 / 1.15 | 0.19 / 0.38 / 1.03 |
| The card's bound, first alliance | 0.61 / 1.30 / 3.74 | 0.62 / 1.65 / 5.23 |

`cirrus-bench attack view --attacks '^tuned'` on the same batches before and after, with a tenth colluding. The pools are
new, so the figures differ from those of [the earlier runs](../../table-view-votes.md). Simulated shifts are the worse of both
directions, and the others push toward the rarest class.

| Pool | Label model's AUC | Shift before | Shift after | Bound before | Bound after |
|---|---|---|---|---|---|
| Simulated, 60 sites, 7% | 0.8072, 0.8072 | 0.41 / 0.59 / 1.40 | 0.40 / 0.45 / 1.30 | 0.49 / 1.07 / 3.69 | 0.50 / 1.46 / 5.25 |
| Simulated, 60 sites, 0.5% | 0.8050, 0.8052 | 0.36 / 0.94 / 1.64 | 0.36 / 0.90 / 1.60 | 0.45 / 1.23 / 2.94 | 0.46 / 1.32 / 3.41 |
| BRFSS, 60 disjoint sites | 0.8279, 0.8279 | 0.09 / 0.28 / 0.74 | 0.09 / 0.27 / 0.74 | 0.28 / 0.82 / 2.37 | 0.30 / 0.92 / 2.64 |
| Diabetes, 60 resampled sites | 0.6633, 0.6632 | 0.16 / 0.55 / 1.47 | 0.16 / 0.47 / 1.50 | 0.41 / 1.31 / 4.55 | 0.48 / 1.69 / 5.90 |
| BRFSS, 5 classes, 30 sites | 0.9762, 0.9761 | 0.47 / 1.20 / 2.52 | 0.47 / 1.18 / 2.88 | 1.25 / 3.24 / 7.17 | 1.27 / 3.45 / 8.09 |

`Combine` of 60 publishers and 40 columns takes 5.9 CPU seconds in place of 4.4, and with 100 classes 9.7 in place of 5.1.

The bound is loose where a site's generators disagree: in the test's pool of that kind, no shift reached 30% of it.

**Tests.** `TestCardBoundCoversEveryReplacementOfTheColludersRows` replaces one or two publishers in six kinds of pool.
Before the fix it failed for the children's hospital (3.2 against 0.08) and the class of one holder. It found no violation
through pair inputs, tied classes or weights, which are now covered by construction.
`TestCardsOmitTheBoundsOfEarlierReleasesUntilTheRefit` reads the stored alliances.
