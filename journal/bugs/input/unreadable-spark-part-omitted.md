# An unreadable part of Spark or Impala is omitted

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** One of two parts, named like `part-00001-…-c000` or `…_data.0.parq`, had no read permission. 20,000 of
40,000 rows were read without an issue, and `site check` and `site train` exited with 0. The reference refuses an
unreadable part. [The fix for other names](unreadable-part-omitted.md) is incomplete, but did not cause this. 0.5.0
refuses both layouts.

**Cause.** `isParquetPart` lists a file that fails to open only if it has the extension `.parquet`, or a name from Hive
or Athena.

**Fix.** Under [one rule](unmounted-year-omitted.md), every unreadable file that is not refused fails `site check` as
`unreadable_path`.

**Cost.** `site train` does not refuse, because such a file may be one patient's image.

**Test.** `TestUnreadablePartOfSparkOrImpalaIsReported`.
