# `pool show` stated class shares that the scan view did not have

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** The card printed 60% and 5% for classes with 52% and 11% of the view's rows.

**Cause.** The fit registered its targets, whether or not `fitOffsets` had reached them.

**Fix.** `measureShares` renders about 64,000 new images from the final model, and the fit registers their mean probabilities.
[The fallback](../../scan-view-noise-bias.md) makes the fit reach those targets.

**Cost.** The card has a sampling error of a few tenths of a point. Versions from earlier releases keep their cards.

**Tests.** `TestRareClassThatResemblesNoiseKeepsItsRecallAndShare`, `TestUnreachableShareLimitsTheOffsetsAndIsMeasured`.
`TestViewKeepsTheSharesOfClassesThatOverlap` now checks the exact targets in `selectClasses`, and the measured shares in the result.
