# A new class labelled healthy patients

**Found by** a tester of 0.8.0's development (a model). Half of the sites dropped the patients of an appended class, and 52% of the view's patients of that class lacked its sign.

**Cause.** The class's prevalence came from its holders, and the other columns' shares from all publishers. The intercept rose until the mixed rows had that prevalence.

**Fix.** The intercept is calibrated on the holders' case mix, and the dropped patients are added back. Now 10.5% lack the sign, against 11% if all sites hold the class, and the prevalence
is 13.7% of a true 15%. [The design](../../chain-view-strata.md#since-080) has the options.

**Test.** `TestNewClassKeepsItsSignsAndItsPrevalence`.
