# The ledger's scrub read Pebble's block cache

**Found by** the independent check of 0.5.0 (a model), in the contracts area.

**How it showed.** After one pass, every table file could be overwritten with zeros, and the next pass found nothing.

**Cause.** The scrub used an ordinary iterator. Pebble verifies a block only when it loads it, and then keeps it.

**Fix.** The scrub evicts each live table file from the page cache, opens it without the block cache, and validates every
block's checksum. Corruption sets the database aside, as before. The manifest and the write-ahead log are not scrubbed,
since Pebble appends to them.

**Cost.** Once a day, and after each start, the ledger's tables are read from the disk, at 5 MiB a second as before.

**Test.** `TestScrubFindsCorruptionOfCachedBlocks`, which also shows that an iterator misses the corruption. The find's
own test copies the old scrub's loop, so it cannot pass as written.
