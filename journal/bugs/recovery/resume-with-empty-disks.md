# Resume kept the pool ID after every disk was lost

**Found by:** an independent tester of the operator's tools (a model).

**Symptom.** After a restore from a backup with every storage disk empty, the next batch became a second version 9 under
the same pool ID.

**Cause.** Empty archives counted as proof that nothing followed the backup.

**Fix.** If no storage node has an archive or serves its catalog, the restore waits as for a silent node, and `resume`
needs `--allow-new-pool-id`. A first attempt required a catalog with a version, which wrongly refused intact nodes of an
empty pool.

**Tests:** `TestResumeAfterTheLossOfEveryDiskRequiresANewPoolID`.
