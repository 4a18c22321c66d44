# A restart during a later migration hid a skipped file

**Found by** a model, while it fixed [skipped files that never moved](skipped-files-never-move.md).

**Symptom.** A migration skipped a file, and its shards returned. A node that started during the next migration was `repairing`, but
reported no missing shard, so status did not lower the tolerance.

**Cause.** The scan for skipped layouts compared only those of the current epoch with their nodes.

**Fix.** During a migration, the directory names the earlier memberships that may have files: `EarlierStorageSets`, or else
`StorageNodes`. Status computes the tolerance from them. `isSkippedLayout` takes a layout of their epochs that matches none for a skipped one.

**Cost.** The scan also sorts the holders of outdated layouts.

**Limit.** The rule needs cluster version 4. Below it, an interrupted migration records only the union of its memberships, so every
outdated file could pass for a skipped one. That union [outlasts an upgrade](upgraded-migration-reports-missing-shards.md).

**Tests.** `TestSkippedFileIsAMissingShardAfterARestartDuringALaterMigration` shows the bug.
`TestFilesOfInterruptedMigrationsAreNoMissingShardsAfterARestart` checks that ordinary files are not counted.
