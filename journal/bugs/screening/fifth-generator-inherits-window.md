# A site's fifth generator in a day was blocked for the fourth one's rows

**Found by** the independent check of 0.5.0 (a model), as a lead from the code. A unit test reproduced it.

**Cause.** Beyond four empty windows, a site's generators share the newest one, with its failed result. A site that
followed the advice to train again lost the new generator at its first batch.

**Fix.** Once the ledger has recorded a failure of the shared window, the node refuses a new generator with `over_quota`,
and names the remedies. Nothing is rejected or blocked. A new window instead would give a dishonest site ten more batches
for every block.

**Limit.** Generators that share a window before it fails still share its failure.

**Test.** `TestFifthGeneratorIsNotBlockedForTheRowsOfTheFourth`.
`TestGeneratorIsNotBlockedForTheRowsOfASharedWindow` shows the limit, and is expected to fail.
