# Status called reading healthy while every catalog preceded a lost tile

**Found by:** the test suite. `TestStatusRecoversOnceLostTilesAreAbandoned` failed once in CI, and in 2 of 96 runs under load.

**Symptom.** Every shard was lost, no node reported a lost file, and `cirrus alliance status` said that reading works.

**Cause.** A catalog's poll returns at once for a new version, but only after 2 s for new layouts. The test seals after
50 ms, so a tile sometimes held layouts that no catalog had. Once it was lost, no catalog could advance, and a node confirms a
loss only with a current catalog. The status has a problem for catalogs that are behind, but it compared only the versions,
which were equal. With the default of 5 s, the same state needs nodes that were down or slow while the tile was sealed.

**Fix.** The leader's status has its layout revision, and a lagging catalog counts as current only if it has that too. The
status then fails reading, and advises `restore-tiles`. Tests that destroy tiles first stop the sealing, and let the catalogs
catch up. Two more had the same race.

**Not done.** The sealer could wait until a catalog has the layouts. That catalog may be lost with the tile, so the status must
cover this state anyway.

**Tests:** `TestReadingFailsWhileEveryCatalogPrecedesALostTile`.
