# One site without a column erased the strata

**Found by** the independent check of 0.7.0 (a model). A tenth site without ages removed a difference of 24 in heart rate between children and adults.

**Cause.** Separation was measured from one typical publisher. A site that lacks a column is near to all others, and so was chosen.

**Fix.** All pairs of publishers are compared, column by column, and across revisions on the values that both hold. The difference stays at 23.9. [The design](../../chain-view-strata.md#since-080) has the rule.

**Test.** `TestOnePublisherCannotEraseAStratum`.
