# `pool evaluate` predicted an outcome from the later outcomes

**Found by** the independent check of 0.7.0 (a model). With `outcomes: [sepsis, stay]`, it printed an AUC of 0.99 for sepsis, where the true risks have 0.63.

**Cause.** `learner.NewTask` made every other column a feature.

**Fix.** If the target is an outcome, all other outcomes are constant in the real and the synthetic rows, and the command names them. Earlier outcomes are left out
too, because `PoolDataset` gives a training job none of them as a feature. The quality report shares the task, so its figures fall alike.

**Test.** `TestOutcomeIsNotPredictedFromOtherOutcomes`.
