# One patient's broken link `patient_id=7` refuses the export

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `export/0.parquet` named images in 3,000 linked directories, such as `export/images/patient_id=7`. After
one target was deleted, `site check` and `site train` failed with `no such file or directory`, so one patient decided
whether a fit ran. This is a regression since 0.5.0, which drops that row. [The rule for unreadable
paths](unmounted-year-omitted.md) kept the refusal.

**Cause.** `hasDataName` takes every `key=value` link for a partition, even if no part is in one.

**Fix.** A `key=value` link is refused only if a readable part is in a partition with that key, or is below the
link's parent directory. Any other is `unreadable_path`, so a wrong guess still fails `site check`.

**Cost.** With an image column, `site train` continues without an unmounted `archive/year=2023` if no readable part has
the key `year`, as 0.5.0 does.

**Limit.** A broken link `export/patient_id=7` beside `export/0.parquet` is still refused. It has the form of an
unmounted `export/year=2023`, whose refusal `TestUnreadableSubdirectoryIsRefusedOnlyWithADataName` requires.

**Rejected.** Deciding from the link's siblings, which [omitted a year of partitions](unmounted-year-omitted.md).

**Tests.** `TestBrokenImageLinkWithAPartitionNameIsNoPart`, `TestBrokenLinkWithTheKeyOfAnotherPartitionIsRefused`.
`TestBrokenPatientLinkWithADirectoryNameDoesNotRefuseAFit` is expected to fail.
