# A backup replaces a symbolic link instead of its target

**Found by** an independent tester (a model). Not fixed. Release 0.5.0 has it too.

**Symptom.** `backup --output LINK` printed "Wrote and verified". The link became a regular file, and its target kept the earlier backup.

**Cause.** `durable.WriteStream` renames a new file over the path, as it did for [the budget mirror](symlinked-mirror-goes-stale.md).

**Test.** `TestBackupIsWrittenThroughASymbolicLink` is expected to fail.
