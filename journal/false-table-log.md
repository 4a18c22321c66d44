# One file with the name of a table's log refuses a plain export

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `site check` and `site train` refused plain Parquet as a Paimon or Iceberg table, and accepted it without one file (2 of 2 runs each):

- `home/snapshot/snapshot-2026-12-31.tar.gz`, with the input `home/export`, a link to another volume. 0.5.0 reads it.
- One patient's `export/metadata/P7.metadata.json.gz`. 0.5.0 reads it.
- One patient's `export/snapshot/snapshot-P7.png`, or the part `snapshot/snapshot-2026.parquet` itself. 0.5.0 refuses both.

The first two are regressions from [the wider search for logs](undetected-lakehouse-table.md).

**Cause.** `tableLogs` takes any `snapshot/snapshot-*` or `metadata/*.metadata.json[.gz]` for a log.

**Fix.** None yet. Paimon's names are `snapshot-` and digits, and Iceberg's start with a version number.

**Test.** `TestFileWithTheNameOfATableLogRefusesNoPlainExport` is expected to fail.
