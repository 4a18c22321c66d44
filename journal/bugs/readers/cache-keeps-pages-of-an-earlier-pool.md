# A cache serves the log pages of an earlier pool ID

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A reader pulled version 12 through a cache. A restore from old storage disks lost that version, and resumed
under a new pool ID. Every member set the new `pool_key`. Each pull of the new version 12 through the cache then failed with
"page 0 is not part of version 12", while a reader without the cache succeeded. A restart of the cache, which the manual does
not ask for, ended it.

**Cause.** `forwardImmutable` keys its responses by the request, which has no pool ID, and they never expire. `extendPage`
verifies a page after the failover has ended, so it does not ask a storage node.

**Fix.** A cache stores no pages. Adding the restore ID to the key [was not enough](cache-keeps-a-stale-nodes-page.md).

**Test.** `TestCacheServesNoPageOfAnEarlierPoolID`.
