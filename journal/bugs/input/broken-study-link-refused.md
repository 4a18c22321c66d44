# One patient's broken study link refuses the export

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `export/metadata/0.parquet` named images in 5,000 linked study directories, such as `export/1.2.840.99.7`.
After one target was deleted, `site check` and `site train` failed with `no such file or directory`. 0.5.0 drops that
row. This is a regression from [listing links with a numeric extension](unreadable-part-omitted.md).

**Cause.** `isBrokenDirectoryLink` matches a DICOM UID, and `selectPartitionLinks` keeps every link beside a directory
that has parts.

**Fix.** Both functions are replaced by [one rule](unmounted-year-omitted.md). The link fails `site check` as
`unreadable_path`, and `site train` drops only its row.

**Test.** `TestBrokenStudyLinkDropsOnlyItsRow`.
