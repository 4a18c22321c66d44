# A new column gave children the adults' values

**Found by** a tester of 0.8.0's development (a model). Two of three children's hospitals held the new column `weight`, and 71% of the view's children weighed over 60 kg.

**Cause.** A stratum with too few holders for the rule of its size took the shares of all publishers.

**Fix.** The count of holders selects the rule, for each value. Now 0.3% do. With at most *c* holders the cells are missing, and the old columns keep their effects. [The design](../../chain-view-strata.md#since-080) has a failed attempt.

**Test.** `TestStratumGetsOnlyItsOwnValuesInANewColumn`.
