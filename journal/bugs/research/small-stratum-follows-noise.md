# A stratum of small sites took its privacy noise for its effects

**Found by** a tester of the fixes for 0.8.0 (a model), as a regression of [the strata's own effects](stratum-gets-adult-label-effects.md). Two children's hospitals with 8,000 patients
and 1% deaths had the effects of six large hospitals. The view's log odds ratios in children were wrong by up to 1.01, and a protective drug became harmful.

**Cause.** The standard error of a stratum's coefficient came from the typical publishers, whose votes had a tenth of the members' noise. Small sites also all shrink their effects, and that agreement
counted as evidence.

**Fix.** Two members cannot show the noise of one coefficient, so `stratum_noise.go` measures it from their differences in all main effects, and scales the typical noise up to it. A change toward zero
counts only beyond the shrinkage that this noise implies. The tester's six worlds now have errors of 0.09 to 0.29.

The table has the largest error of four log odds ratios in the stratum, over 72 pools of private generators with 2, 3 or 5 small members and equal true effects. The pools of a row share their generators.

| Table | Before | Common effects only (0.7.0's rule) | Now |
|---|---|---|---|
| 7 columns, used for the design | 1.08 | 0.30 | 0.30 |
| 13 columns and other effects, not used for it | 1.14 | 0.36 | 0.35 |

**Failed attempt.** The nearest pair of three members is safe from a colluder, but understates the noise: 2 of 144 pools had an error of 0.86 or more. The estimate is now the median pair's,
up to three times the variance that honest pairs reach. With three members and new seeds, the largest error in 24 pools fell from 0.79 before the fix to 0.23.

**Cost.** A true difference must exceed the members' noise. For two sites of 8,000 patients with 1 to 2% deaths, a reversal from -0.7 to 1 stayed below zero in 5 of 16 pools, and before in none. With five such
sites, or two with 12% deaths, it is kept as before. Members that agree by chance in all columns still pass for precise ones. A colluder can triple the estimated variance, or set it if it has one honest partner.

**Test.** `TestStratumDoesNotFollowTheNoiseOrShrinkageOfItsMembers`. `TestNoisyStratumKeepsAnEffectThatExceedsItsNoise` and `TestNoisyColluderCannotEraseTheEffectOfThreeMembers` guard the other direction.
