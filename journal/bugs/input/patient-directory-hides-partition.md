# One patient's directory hides a partition whose key starts with an underscore

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** One patient's images were in `site=A/QUJDRA==`, which is a Base64 pseudonym. `site train` then skipped `site=A/_year=2023`, and
fitted 3,000 of 6,000 patients. If `_year` was the first partition key, it refused the export (2 of 2 runs each). Without that directory it read
every patient. `site check` fails, unless the key has a reserved prefix, as `_tmp_id` does. 0.5.0 refuses these exports with or without the directory.

**Cause.** `isUnderscorePartition` takes any directory with `=` in its name for an ordinary partition.
[The earlier fix](underscore-names-omitted.md) applies `partitionNamePattern`, which excludes Base64 padding, only to broken links.

**Fix.** `partitionNamePattern` now applies to directories too. Any entry with the same key also hides the partition, because the earlier
fix had made `_year=2023` be read beside its copy `year=2023.parquet`. Hive's two transaction markers, which that fix reported as skipped
data, are now reserved names.

**Cost.** None in speed. A patient's directory that is named like a partition, such as `patient_id=7`, still hides the partition beside it.

**Tests.** `TestPatientDirectoryWithBase64PaddingHidesNoPartition`, `TestHiddenPartitionBesideAFileWithItsKeyIsSkipped` and
`TestHiveTransactionMarkersAreNoSkippedData`.
