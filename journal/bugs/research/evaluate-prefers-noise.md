# `pool evaluate` called a view of noise better than local noise

**Found by** the independent check of 0.7.0 (a model), as a lead: 2 of 16 trials. In four settings of 100 trials, I saw 0, 1, 6 and 7.

**Cause.** The interval treats the cross-validated predictions as fixed. Without a signal, the own model's AUC is often below 0.5 by more than that allows,
and any other model then seems to gain.

**Fix.** A positive lower limit is also at most that of the gain over chance. The same trials gave 0, 1, 1 and 0. With a weak signal, the interval can still be too narrow.

**Test.** `TestNoiseRarelyBeatsNoise`, on the setting that gave 7.
