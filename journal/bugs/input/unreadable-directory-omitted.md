# An unreadable directory of an export is omitted without an issue

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With `--input 'export/*/*.parquet'` and no permission for one of two directories, 20,000 of 40,000 rows
were read. So it was with `--input export`, if one partition was a link whose target was missing. `site check` had no
issue, and `site train` spent its budget. 0.5.0 does the same.

**Cause.** `filepath.Glob` in `listFiles` ignores I/O errors. `listParquetFiles` skips a link for which `isDirectory`
gets an error.

**Fix.** A pattern also lists each directory that it matches but cannot search. A pattern or directory lists a link without a target,
if it is named `key=value`. Opening these fails with the operating system's error. `lost+found` is skipped. Other broken
links [are reported](unmounted-year-omitted.md).

**Cost.** A pattern that also matches an unrelated, unreadable directory must be narrowed.

**Tests.** `TestPartitionWithAMissingLinkTargetIsReported`, `TestUnrelatedEntriesAreNoUnreadableDirectories`.
