# An unreadable backup fails `site check`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `export/0.parquet.bak` had no permissions. Every row was read, but `site check` failed with
`unreadable_path`. The reference says that backups are not read, and that entries that are never read are ignored. 0.5.0
passes. This is a minor regression from [reporting unreadable paths](../input/unmounted-year-omitted.md).

**Cause.** `listParquetFiles` calls `isUnreadableFile` even for a name that `copyNamePattern` excludes.

**Fix.** An unreadable file is ignored if its name excludes it anyway. A broken link with such a name is still reported,
because its target may be a directory, such as `2023_old`, which would be read.

**Test.** `TestUnreadableBackupIsIgnored`.
