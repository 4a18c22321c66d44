# The view gave children the adults' effects on the label

**Found by** the independent check of 0.7.0 (a model). With three children's hospitals of ten, a drug's odds ratio of 2.6 in children became 0.55.

**Cause.** All strata shared one label model, and differed only in its intercepts.

**Fix.** Each stratum's model leaves the common one as far as its members agree. The ratio is now 2.66. It costs one combination for each stratum, and the card's bound of a view with strata
is larger. [The design](../../chain-view-strata.md#since-080) has the figures, and what a colluder gains.

**Test.** `TestEachStratumKeepsItsEffectsOnTheLabel`, `TestStratumDoesNotExtrapolateTheInteractionsOfAnother` and `TestBoundCoversErasingTheEffectOfAStratum`.
