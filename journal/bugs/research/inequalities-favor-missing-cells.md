# An inequality constraint raised the share of missing cells

**Found by** a reviewer of 0.8.0's fixes (a model).

**Symptom.** Three columns were equal in every real row, and missing in half. With `first <= second`, a generator had 39% observed cells.

**Cause.** A missing cell breaks no constraint, so drawing rows again favors it. [The compensation](../../constraints.md#restoring-the-shares) fits
all shares at once. Here only equal numbers give the levels their shares, so that fit cannot converge, and it left the missing shares wrong too.

**Fix.** If a missing share is still off by over 0.01, 12 more rounds fit the missing shares alone, for generators and for the view. They read only
released values. No format changes, and stored models keep their rows.

| Observed share, for a true 0.5 | Before | After |
|---|---|---|
| `first <= second` | 0.391 | 0.493 |
| `first + second <= third * 2` | 0.419 | 0.477 |

**Cost.** Such a fit draws 28 samples in place of 16, and fewer of its model's rows are valid: 14.5% in place of 17.2% in the first case.

**Remains.** The rounds keep 5% of the rows valid, as a model is refused at 2%. Tighter constraints keep a bias: 0.358 for `first <= second` with
`second <= third`, 0.341 with `second <= first`, and 0.126 for a cycle of three. The new rounds do not correct the levels' shares.

**Tests.** `TestTightInequalitiesKeepTheMissingShare`. `TestChainOfTightInequalitiesKeepsTheMissingShare` is expected to fail.
