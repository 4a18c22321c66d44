# One dishonest site gave a fifth of the view one age

**Found by** the independent check of 0.7.0 (a model). It formed a stratum with one children's hospital, and the share of the age 60 rose from 3% to 20%.

**Cause.** The members' shares were clamped and then scaled to a sum of 1. Where they were disjoint, that multiplied the colluder's value by 35.

**Fix.** Only shares that an honest member confirms are scaled, by at most 4, and the rest is typical. Members must also be unusual in a common column. The share now moves from 2.8% to 3.3%.

**Test.** `TestColluderCannotRaiseTheShareOfAValueThroughAStratum` and `TestStratumGetsNoTypicalValuesInAColumnThatFewMembersRecord`.
