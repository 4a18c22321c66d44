# One file with the name of a table's log refuses a plain export

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `site check` and `site train` refused plain Parquet as a Paimon or Iceberg table, and accepted it without one file (2 of 2 runs each):

- `home/snapshot/snapshot-2026-12-31.tar.gz`, with the input `home/export`, a link to another volume. 0.5.0 reads it.
- One patient's `export/metadata/P7.metadata.json.gz`. 0.5.0 reads it.
- One patient's `export/snapshot/snapshot-P7.png`, or the part `snapshot/snapshot-2026.parquet` itself. 0.5.0 refuses both.

The first two are regressions from [the wider search for logs](undetected-lakehouse-table.md).

**Cause.** `tableLogs` takes any `snapshot/snapshot-*` or `metadata/*.metadata.json[.gz]` for a log.

**Fix.** A Paimon log has a file named `snapshot-` and digits. An Iceberg log has metadata with a name from the specification, `v<V>` or
`<V>-<uuid>`. Catalogs may choose other names, so any `*.metadata.json[.gz]` still counts beside a manifest (`*.avro`).

**Cost.** An Iceberg table whose metadata has another name, and whose manifests are in another directory, is no longer detected.
A patient's file with exactly a writer's name, such as `snapshot/snapshot-7`, still refuses the export.
So does `metadata/7-<uuid>.metadata.json.gz`, or any such file beside an `.avro` file, which 0.5.0 read. Narrower patterns could miss
a real table, whose deleted rows would then be read without a message.

**Tests.** `TestFileWithTheNameOfATableLogRefusesNoPlainExport` and `TestLogNamesOfIcebergAndPaimonWritersAreDetected`.
`TestPatientFileWithAWritersLogNameRefusesNoExport` is expected to fail.
