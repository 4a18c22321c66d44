# A backup replaces a symbolic link instead of its target

**Found by** an independent tester (a model). Release 0.5.0 has it too.

**Symptom.** `backup --output LINK` printed "Wrote and verified". The link became a regular file, and its target kept the earlier backup.

**Cause.** `durable.WriteStream` renames a new file over the path, as it did for [the budget mirror](symlinked-mirror-goes-stale.md).

**Fix.** `backup` and `audit export`, which had the same mistake, replace the link's target. They refuse a link without one, as on an
unmounted disk. They also refuse an output that is not a regular file. The default of `--tiles` is beside the target.
The first fix left it beside the link, and a tester found 4 of 9 tiles beside the new backup.

**Tests.** `TestBackupIsWrittenThroughASymbolicLink`, `TestAuditExportRefusesADanglingSymbolicLink`,
`TestDefaultTileDirectoryIsBesideTheTargetOfALink`, `TestOutputFileNeverReplacesALinkedPipe`.
