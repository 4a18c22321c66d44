# One unreadable image with a Hive part's name refuses the export

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A Parquet directory named 5,000 images below it by a six-digit record number and a counter.
`images/000007_1` had no read permission, and `site check` and `site train` failed. With seven digits, and in 0.5.0,
only that row is dropped. This is a regression from [listing unreadable parts](unreadable-part-omitted.md).

**Cause.** `isParquetPart` accepts any file that matches `generatedNamePattern` and fails to open, even in a directory
without parts.

**Fix.** Under [one rule](unmounted-year-omitted.md), a generated name does not make an unreadable file a part. The
file fails `site check` as `unreadable_path`, and `site train` drops only its row.

**Test.** `TestUnreadableImageWithAGeneratedNameDropsOnlyItsRow`.
