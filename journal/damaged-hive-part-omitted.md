# A Hive part with a read error or a zeroed header is omitted

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Each read of `export/000001_0` failed with `EIO`, or its first 4 KiB were zeros. 20,000 of 40,000 rows were
read without an issue, and `site check` and `site train` exited with 0. The same read error refuses a name that ends in
`.parquet`. [The rule for unreadable paths](unmounted-year-omitted.md) is incomplete, but did not cause this. 0.5.0
refuses the layout.

**Cause.** `HasParquetSignature` is false in both cases, and `isUnreadableFile` only opens the file.

**Fix.** A file that is neither a part nor a backup is `unreadable_path` if a read of its first or last four bytes
fails, or if it ends with Parquet's signature.

**Cost.** Two more reads of each such file per listing.

**Limit.** A part without the extension `.parquet` that is empty, or has lost both signatures, is still omitted without
an issue.

**Test.** `TestHivePartWithAZeroedHeaderIsListedOrReported`.
`TestHivePartOfOnlyZerosIsListedOrReported` is expected to fail.
