# A Delta table with an unreadable log or linked parts is read with its deleted rows

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A handwritten Delta log removed one of two parts. `site check` and `site train` refused the table. Once `_delta_log` had no read
permission, or was a broken link, both read all 6,000 patients without an issue and exited with 0 (2 of 2 runs each). They did the same with:

- a readable log, if every part was a symbolic link into another directory;
- an unreadable `.hoodie` or Iceberg `metadata` beside the input directory;
- Iceberg metadata named `v1.metadata.json.gz`.

The reference refuses the files of such tables. 0.5.0 reads them too.

**Cause.** `hasMatchingEntry` uses `fs.Glob`, which ignores errors, and `listParquetFiles` skips `_delta_log` before it would report it.
`checkNotVersioned` searches only above a link's target.

**Fix.** `checkNotVersioned` searches above every link in the path and above its target, and matches `*.metadata.json.gz`. A `_delta_log` or
`.hoodie` that exists but cannot be listed counts as a log. So does such a `metadata`, if the Parquet footer has the key `iceberg.schema`,
which Iceberg's Java writer adds. A relative path is also searched as given, because a parent of the working directory may be unsearchable.

**Cost.** A plain export is refused if it is named through a link inside a table's directory, as a copy there already was.

**Still open.** An unreadable `snapshot`, or an unreadable `metadata` with files that lack the key, is not detected outside the input directory.
Refusing on those names alone would refuse plain exports beside an unrelated directory.

**Tests.** `TestUndetectedDeltaTableIsRefused`, `TestIcebergTableWithCompressedMetadataIsRefused`, `TestUnreadableLogDirectoryRefusesOnlyItsFormat`,
`TestDeltaTableIsRefusedIfOnlyItsRelativePathIsAccessible` and `TestPlainExportBesideNamesOfLogsIsRead`.
`TestUnmarkedTableWithAnUnreadableLogIsRefused` is expected to fail.
