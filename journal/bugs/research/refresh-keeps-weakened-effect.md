# After a refresh, the view kept an effect that had weakened

**Found by** the independent check of 0.7.0 (a model). A log odds ratio fell from 1.53 to 0.97 at eight sites, and the view stayed at 1.24 to 1.38.

**Cause.** Any fall by up to half counted as a weaker generator's shrinkage, and chance gave equally good generators very unequal weights.

**Fix.** Shrinkage is estimated from the added noise and the other effects, and the signal ratio is limited. [The design](../../view-drift.md#since-080-an-effect-that-weakens) has the failed attempts, and what stays open.

**Test.** `TestViewFollowsAnEffectThatWeakensWhileTheOthersStay`, `TestViewFollowsTheOnlyEffectWhenItWeakens` and `TestViewKeepsTheOnlyEffectThatNoisyGeneratorsShrink`. `TestViewFollowsAnEffectThatWeakensInASmallRefresh` is an expected failure.
