# Jobs abandoned a healthy cache on a busy link

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** Eight jobs behind 20 Mbit/s downloaded more themselves than through their cache, and took twice as long.

**Cause.** A forwarded call waits behind the cache's downloads, and so stalled after 1 s. That demoted the cache for a minute, for files too.

**Fix.** A failed call demotes it only for calls, which are small. A failed download still demotes it for both.

**Cost.** A cache that is cut off now costs one more stall, of the first downloads.

**Test.** `TestStalledCallDemotesACacheOnlyForCalls`.
