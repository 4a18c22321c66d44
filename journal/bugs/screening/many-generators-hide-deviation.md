# A site with six generators hid its deviation

**Found by** the independent check of 0.7.0 (a model). Poison under one generator had the deviation 7, and under six the deviation 1.

**Cause.** Each deviation was divided by the median over generators, which one site could hold. The view of courses did the same.

**Fix.** The divisor is the median over the publishers of each one's median.

**Test.** `TestManyGeneratorsDoNotSetTheTypicalDeviation`.
