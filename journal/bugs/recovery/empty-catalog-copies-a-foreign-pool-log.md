# An empty catalog copies a foreign pool log

**Found by** a developer (a model), while [fixing the restore of an empty pool](empty-pool-log-admits-a-foreign-archive.md).

**Symptom.** An alliance from 0.5.0 had published nothing, and one storage node started with
[a trial's data](unidentified-data-stops-the-exchange.md). The restore kept the ledger and the intact archives. But after the trial's
data was moved away, `resume` still failed: "site site-3 is in the pool log, but joined after the backup".

**Cause.** Without a leader, a catalog copies from the other storage nodes, and any pool log extends an empty one. Only the names of
sites and tables then keep `recoverCatalogs` from adding those entries to the ledger.

**Fix.** None. A catalog names no alliance, and the node has marked the data as its own.
Move each storage node's `data/catalog` away, and repeat `resume`.

**Test.** `TestEmptyCatalogDoesNotCopyAForeignPoolLog` is expected to fail.
