# A Hive table's ORC partition is omitted without an issue

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Hive allows each partition its own format. With intact ORC files in `year=2022` and Parquet in two other years,
`site check` passed with 6,000 of 9,000 patients, and `site train` spent the budget (2 of 2 runs). `--input 'export/*'` refuses
the export. 0.5.0 refuses every directory without a `.parquet` file.

**Cause.** As for [overwritten parts](damaged-hive-part-omitted.md), `listParquetFiles` ignores a file without Parquet's signature.

**Fix.** A file that [resembles a part](black-image-refuses-table.md) and begins with `ORC` is an `unreadable_path`, at no further read.

**Test.** `TestORCPartitionOfAHiveTableIsListedOrReported`.
