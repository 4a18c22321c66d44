# Two limits of the budget that no code removes

## Every copy of the budget is rolled back

**Found by.** The independent check of 0.5.0 (a model), in the privacy area. A site without a mirror and every node of
the exchange were reverted to one snapshot. The site then spent epsilon 6 under a cap of 4.

**Why there is no fix.** After that rollback, every byte that the programs can read equals what they read before the
lost fits. A program that allowed those fits then must allow them again. The same holds for a cap that was lowered
after the backup, and for an exchange that hides the charges. Only state that is not rolled back helps, which is what
the mirror is. Requiring one would not make it so, because no program can tell which disks share a snapshot.

**Test.** `TestRollbackWithoutAMirrorKeepsTheChargesAndTheCap` is expected to fail.

## A site understates its epsilon

**Found by.** It has been a stated limit of the design.

**Why there is no fix.** Epsilon is a property of the training program over all inputs, and the exchange sees samples of
one output. A fit with the declared noise can give any model that a fit with less noise gives, so no test of a batch
separates them. A proof would need attested hardware, or a commitment to the records and the noise that the site itself
supplies. Such a site exposes only its own patients, whose records it could publish anyway.

**Test.** `TestExchangeRefusesAnUnderstatedEpsilon` is expected to fail.
