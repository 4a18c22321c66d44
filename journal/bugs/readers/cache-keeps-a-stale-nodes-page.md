# A cache keeps a page from a storage node that missed a new pool ID

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A restore lost version 12, and resumed under a new pool ID because one storage node was cut off from the other nodes.
A cache still reached that node, and a job read its pinned version 12 through the cache. The operator then deleted the node's data,
and every member set the new `pool_key`. Each pull of the new version 12 through the cache failed with "page 0 is not part of
version 12", while a reader without the cache succeeded (2 of 2 runs). Without the job's read, the pulls succeeded.

**Cause.** `forwardImmutable` [keys a response by the restore](cache-keeps-pages-of-an-earlier-pool.md) in the cache's own directory,
not by that of the node that answered. So the earlier pool's page is stored under the new key, and never expires. `extendPage`
verifies a page after the failover has ended, so it does not ask a storage node.

**Fix.** A cache forwards pages and model descriptions, and stores only files.

**Cost.** Each job's log pages cross the hospital's link.

**Test.** `TestCacheKeepsNoPageOfANodeWithAnEarlierPoolID`.
