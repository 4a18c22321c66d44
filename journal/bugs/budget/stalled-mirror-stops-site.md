# A mirror whose writes stalled blocked the whole site

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** A paid reference stayed in memory, nothing was published, and `site status` and `site configure` hung.

**Cause.** The mirror's write had no timeout, and held the site's lock. The reason was that an abandoned write could later replace a newer ledger.

**Fix.** Every call to the mirror has the timeout. An abandoned one keeps the mirror's lock until it returns, so no newer ledger can exist, and
releases the site's. All artifacts of a fit are stored before the ledger is updated.

**Test.** `TestStalledWriteOfTheMirrorBlocksNothingElse`.
