# Status called reading ok when every batch and tile was lost

**Found by** the independent check of 0.5.0 (a model), in the operator area.

**How it showed.** All storage disks were emptied after history had been sealed. No batch was readable, and `alliance status`
printed `ok  reading`.

**Cause.** A catalog cannot be refilled without the tiles. An empty catalog misses no shard, so each node counted as complete.

**Fix.** A node that lags behind the leader's version is not complete. If no node has reached it, `reading` fails and names
`restore-tiles`.

**Test.** `TestReadingFailsWhileNoCatalogReachesTheLedger`.
