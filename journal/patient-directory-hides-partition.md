# One patient's directory hides a partition whose key starts with an underscore

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** One patient's images were in `site=A/QUJDRA==`, which is a Base64 pseudonym. `site train` then skipped `site=A/_year=2023`, and
fitted 3,000 of 6,000 patients. If `_year` was the first partition key, it refused the export (2 of 2 runs each). Without that directory it read
every patient. `site check` fails, unless the key has a reserved prefix, as `_tmp_id` does. 0.5.0 refuses these exports with or without the directory.

**Cause.** `isUnderscorePartition` takes any directory with `=` in its name for an ordinary partition.
[The earlier fix](underscore-names-omitted.md) applies `partitionNamePattern`, which excludes Base64 padding, only to broken links.

**Fix.** None yet. `partitionNamePattern` could apply to directories too. A patient's `patient_id=7` would still hide the partition, unless
only an ordinary partition with the same key does.

**Test.** `TestPatientDirectoryWithBase64PaddingHidesNoPartition` is expected to fail.
