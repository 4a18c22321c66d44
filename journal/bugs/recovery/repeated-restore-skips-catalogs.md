# A repeated restore skipped the catalogs that the first run did not reach

**Found by** a tester (a model) of [catalog recovery](../../catalog-recovery.md), before its release.

**Symptom.** A restore ran while only a lagging storage node was up. Its repeat with every node lost the newer accepted batches.

**Cause.** The repeat staged the unused restore, whose `pool` entry no catalog continues.

**Fix.** If a catalog is longer than what an unused restore recovered, the repeat stages the log that the first run adopted. Without a
source for that log, it refuses. The repeat reads the logs twice more.

**Test.** `TestRepeatedRestoreRecoversTheCatalogsThatWereSilent`.
