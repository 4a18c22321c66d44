# The repair of a corrupt shard was discarded

**Found by** the independent check of 0.5.0 (a model), in the storage area.

**How it showed.** The scrub found a corrupt shard with direct I/O. The node rebuilt it, erased the new record, counted a
repair and reported full redundancy, at every pass.

**Cause.** A new record replaces only a corrupt one, and that check read the page cache, which still held the good bytes.

**Fix.** The check reads the medium. A repair also ends only once the shard has read back from the medium. The same
mistake was in the [ledger's scrub](ledger-scrub.md).

**Cost.** One more direct read for each repaired shard.

**Test.** `TestRepairIsDiscardedOnlyAfterReadingTheMedium`. Without root, nothing can make a file's medium differ from its
cached pages, so it counts the blocks that the write reads from the device.
