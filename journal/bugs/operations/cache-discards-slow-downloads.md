# A cache discards downloads that take over a minute

**Found by** an independent tester (a model). Release 0.5.0 is affected too.

**Symptom.** One reader pulled 16 batches of 100,000 scans through a cache at 16 Mbit/s. The link carried 1.6 times their size,
and the cache kept 6. At 64 Mbit/s it kept all. At 5 Mbit/s, four pulls of smaller batches through a cache all failed, where
one direct pull succeeded.

**Cause.** The `loadTimeout` of `filecache` ends a load after a minute, even while bytes arrive. The cache starts every requested
download at once, so many of them reach that limit together. The readers then download those files again from the storage nodes.

**Fix.** A cache's load has no timeout of its own, since its download ends on a stall. Each interim response extends the server's
write deadline, which would otherwise disconnect a waiting reader after 2 minutes. The cache's downloads also have
[a limit that follows the link](pull-fails-on-a-slow-link.md).

**Result.** One run each: at 16 Mbit/s the cache kept all 16 files, and the link carried 1.07 times their size. At 5 Mbit/s all four
pulls succeeded, and it carried 1.09 times.

**Tests.** `test_cache_keeps_downloads_that_take_over_a_minute`, `TestLoadEndsAfterAMinuteUnlessItDetectsStalls`,
`TestInterimResponsesOutlastTheWriteTimeoutOfTheServer`.
