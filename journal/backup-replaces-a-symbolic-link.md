# A backup replaces a symbolic link instead of its target

**Found by** an independent tester (a model). Release 0.5.0 has it too.

**Symptom.** `backup --output LINK` printed "Wrote and verified". The link became a regular file, and its target kept the earlier backup.

**Cause.** `durable.WriteStream` renames a new file over the path, as it did for [the budget mirror](symlinked-mirror-goes-stale.md).

**Fix.** `backup` and `audit export`, which had the same mistake, replace the link's target. They refuse a link without one, as on an
unmounted disk. The default of `--tiles` stays beside the link.

**Tests.** `TestBackupIsWrittenThroughASymbolicLink`, `TestAuditExportRefusesADanglingSymbolicLink`.
