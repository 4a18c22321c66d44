# With small tiles and a distant leader, empty catalogs were never refilled

**Found by** an independent tester of the core (a model).

**How it showed.** With `--seal-records 2`, 25 ms of delay and every catalog deleted, all were still empty after 120 s.

**Cause.** One page could need hundreds of tiles. The node gave up after 3 s, and its retry began at the first tile, which the
leader's cache of 64 had dropped by then.

**Fix.** A page ends after eight tiles of layouts or of leaves.

**Test.** `TestCatalogPageFitsInTheTileCache`.
