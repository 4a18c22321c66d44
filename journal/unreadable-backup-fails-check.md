# An unreadable backup fails `site check`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `export/0.parquet.bak` had no permissions. Every row was read, but `site check` failed with
`unreadable_path`. The reference says that backups are not read, and that entries that are never read are ignored. 0.5.0
passes. This is a minor regression from [reporting unreadable paths](unmounted-year-omitted.md).

**Cause.** `listParquetFiles` calls `isUnreadableFile` even for a name that `copyNamePattern` excludes.

**Fix.** None yet.

**Test.** `TestUnreadableBackupIsIgnored` is expected to fail.
