# A Hive part with a read error or a zeroed header is omitted

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Each read of `export/000001_0` failed with `EIO`, or its first 4 KiB were zeros. 20,000 of 40,000 rows were
read without an issue, and `site check` and `site train` exited with 0. The same read error refuses a name that ends in
`.parquet`. [The rule for unreadable paths](unmounted-year-omitted.md) is incomplete, but did not cause this. 0.5.0
refuses the layout.

**Cause.** `HasParquetSignature` is false in both cases, and `isUnreadableFile` only opens the file.

**Fix.** A file that is neither a part nor a backup is `unreadable_path` if a read of its first or last four bytes
fails, or if it ends with Parquet's signature. So is a file that begins with 512 zeros, or is shorter and has only zeros,
if [its name may be a part's](patient-file-refuses-table.md). A DICOM file begins with only 128.

**Cost.** Three more reads of each such file per listing.

**Limit.** A part without the extension `.parquet` that is empty, or has lost both signatures to bytes other than
zeros, is still omitted without an issue. Hive writes empty files for empty buckets, and [images may have the names of
parts](image-named-like-part-refused.md). With an image column, only `site check` fails.

**Tests.** `TestHivePartWithAZeroedHeaderIsListedOrReported`, `TestHivePartOfOnlyZerosIsListedOrReported`,
`TestZeroedPartOfSparkIsReported`, `TestMarkersAndImagesAreNoZeroedParts`.
`TestTruncatedOrOverwrittenHivePartIsListedOrReported` is expected to fail.
