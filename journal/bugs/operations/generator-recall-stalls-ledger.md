# The recall of a generator stalled the ledger

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** With 300,000 batches and 1,024 earlier recalls, all publishing stopped for 6 s.

**Cause.** `Apply` compared every sealed batch of the site with every recall. The checks of a model's sources had the same product.

**Fix.** `RecallSet` answers in eight lookups, and the search ends where all of the site's generators are recalled as a whole. No outcome changes.

**Later.** With an earlier, unrecalled generator, the search still read the summaries back to its last batch, and each recall parsed all earlier ones. [Indexes](../../bounded-commands.md) have removed both.

**Tests.** `TestRecallOfASitesOnlyGeneratorReadsNoSealedHistory` and `TestRecallSetAgreesWithEachRecall`.
