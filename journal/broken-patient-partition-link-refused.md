# One patient's broken link `patient_id=7` refuses the export

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `export/0.parquet` named images in 3,000 linked directories, such as `export/images/patient_id=7`. After
one target was deleted, `site check` and `site train` failed with `no such file or directory`, so one patient decided
whether a fit ran. This is a regression since 0.5.0, which drops that row. [The rule for unreadable
paths](unmounted-year-omitted.md) kept the refusal, and the reference states it.

**Cause.** `hasDataName` takes every `key=value` link for a partition, even if no part is in one.

**Fix.** None yet.

**Rejected.** Deciding from the link's siblings, which [omitted a year of partitions](unmounted-year-omitted.md).

**Test.** `TestBrokenImageLinkWithAPartitionNameIsNoPart` is expected to fail.
