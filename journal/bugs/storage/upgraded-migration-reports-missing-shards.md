# After an upgrade during a migration, intact files count as missing shards

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Under 0.5.0, one `remove-node` interrupted another, with seven batches published in between. The exchange was upgraded
before the migration ended. After a restart at cluster version 4, each storage node reported seven missing shards, although it
lacked none (2 of 2 runs). The migration still finished. Without that restart, or before
[the fix for hidden skipped files](skipped-file-after-restart.md), the count was zero.

**Cause.** At cluster version 4, `isSkippedLayout` takes `StorageNodes` for one epoch's membership if `EarlierStorageSets` is empty.
After the upgrade it is still the union that 0.5.0 recorded, so the interrupted epoch's layouts pass for skipped ones.

**Fix.** The directory does not say whether its first earlier set is a union. An interrupted epoch lacks only those nodes of the union that
were leaving, so `isInterruptedMembership` takes a layout for an ordinary one if it lacks only nodes that the next membership lacks too.

**Cost.** A file that was skipped while a node was added looks the same during that node's removal. A node that starts then counts it as
outdated, not as a missing shard. It is still migrated.

**Limit.** The false count remains if 0.5.0 canceled a removal by adding the leaving node again.
`TestFileOfARemovalCanceledBeforeAnUpgradeIsNotSkipped` is expected to fail.

**Test.** `TestFileOfAMigrationInterruptedBeforeAnUpgradeIsNotSkipped`.
