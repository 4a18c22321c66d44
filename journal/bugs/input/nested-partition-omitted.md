# An unusable partition with two levels of keys is omitted without an issue

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** In an export partitioned as `year=2020/month=1`, one year was in Spark's ORC files, or its only part had no extension
and was zeroed. `site check` passed with 6,000 of 9,000 patients, and `site train` spent the budget (2 of 2 runs each). Scans also
trained without the broken link `site=B/year=2024/month=1` beside `site=A/year=2023/0.parquet`, although `site check` failed.
These are regressions from [accepting a patient's link](patient-link-in-a-partition-refused.md). 0.5.0 omits the ORC file and the link too.

**Cause.** `isInPartDirectory` looks only one level up for a directory above a readable part.

**Fix.** `isInPartDirectory` ascends through every directory that has a part's partition key.

**Test.** `TestZeroedPartOfANestedPartitionIsReported` and `TestORCPartOfANestedPartitionIsReported`.
