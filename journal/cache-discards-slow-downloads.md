# A cache discards downloads that take over a minute

**Found by** an independent tester (a model). Not fixed. Release 0.5.0 is affected too.

**Symptom.** One reader pulled 16 batches of 100,000 scans through a cache at 16 Mbit/s. The link carried 1.6 times their size,
and the cache kept 6. At 64 Mbit/s it kept all. At 5 Mbit/s, four pulls of smaller batches through a cache all failed, where
one direct pull succeeded.

**Cause.** The `loadTimeout` of `filecache` ends a load after a minute, even while bytes arrive. The cache starts every requested
download at once, so many of them reach that limit together. The readers then download those files again from the storage nodes.

**Possible fix.** End a cache's load only on a stall, and limit its concurrent downloads.

**Test.** `test_cache_keeps_downloads_that_take_over_a_minute`.
