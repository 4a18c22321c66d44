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

The bound is loose where a site's generators disagree: in the test's pool of that kind, no shift reached 30% of it.

**Tests.** `TestCardBoundCoversEveryReplacementOfTheColludersRows` replaces one or two publishers in six kinds of pool.
Before the fix it failed for the children's hospital (3.2 against 0.08) and the class of one holder. It found no violation
through pair inputs, tied classes or weights, which are now covered by construction.
`TestCardsOmitTheBoundsOfEarlierReleasesUntilTheRefit` reads the stored alliances.
