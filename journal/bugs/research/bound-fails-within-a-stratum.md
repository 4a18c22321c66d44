# The card's bound did not hold within a stratum

**Found by** a tester of 0.8.0's development (a model). One colluder shifted a drug's effect among children by 1.8 log odds, where the card printed 0.37.

**Cause.** Each stratum's bound counted by its share of the rows, which was 5%. A researcher who studies children uses only those rows.

**Fix.** The card states the largest bound of any stratum, which covers the mean over all rows too. In that case it is 2.25, and the largest shift of any one value is 1.89.

**Cost.** A table with strata has a larger bound for all its readers: 8.98 in place of 0.76 for one value, in [the earlier measurement](../../chain-view-strata.md#since-080) with three children's hospitals among 60.
A second number for all rows would need a new field in the pool's log, and was not built. Tables without strata and all rows are unchanged.

**Test.** `TestBoundHoldsWithinAStratum`, which now also compares every trigger of one value between the honest, the attacked and the dissolved stratum.
