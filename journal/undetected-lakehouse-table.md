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

**Fix.** None yet. It could refuse if `_delta_log` or `.hoodie` exists but cannot be listed, search above the link too, and match the suffix `.gz`.
An unreadable `metadata` or `snapshot` may be unrelated to the input.

**Tests.** `TestUndetectedDeltaTableIsRefused` and `TestIcebergTableWithCompressedMetadataIsRefused` are expected to fail.
