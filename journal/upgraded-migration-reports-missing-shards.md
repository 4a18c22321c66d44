# After an upgrade during a migration, intact files count as missing shards

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Under 0.5.0, one `remove-node` interrupted another, with seven batches published in between. The exchange was upgraded
before the migration ended. After a restart at cluster version 4, each storage node reported seven missing shards, although it
lacked none (2 of 2 runs). The migration still finished. Without that restart, or before
[the fix for hidden skipped files](skipped-file-after-restart.md), the count was zero.

**Cause.** At cluster version 4, `isSkippedLayout` takes `StorageNodes` for one epoch's membership if `EarlierStorageSets` is empty.
After the upgrade it is still the union that 0.5.0 recorded, so the interrupted epoch's layouts pass for skipped ones.

**Fix.** None yet.

**Test.** `TestFileOfAMigrationInterruptedBeforeAnUpgradeIsNotSkipped` is expected to fail.
