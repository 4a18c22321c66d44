# The recall of a generator stalled the ledger

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** With 300,000 batches and 1,024 earlier recalls, all publishing stopped for 6 s.

**Cause.** `Apply` compared every sealed batch of the site with every recall. The checks of a model's sources had the same product.

**Fix.** `RecallSet` answers in eight lookups, and the search ends where all of the site's generators are recalled as a whole. No outcome changes.

**Left.** If an earlier, unrecalled generator exists, the search still reads the summaries back to its last batch. Each recall also still parses all earlier ones.

**Tests.** `TestRecallOfASitesOnlyGeneratorReadsNoSealedHistory` and `TestRecallSetAgreesWithEachRecall`.
