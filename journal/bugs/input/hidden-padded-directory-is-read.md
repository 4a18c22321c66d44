# A hidden directory whose name ends with Base64 padding is read

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An export had one directory for each patient, named by a padded Base64 pseudonym. 1,400 of 1,500 were renamed to hide them,
as in `_withdrawn_QUJDRQ==`. `site check` read all 1,500 patients without an issue, and `site train` fitted them (2 of 2 runs).
Without the padding, both read 100. `_tmp_QUJDRA==` is read too, and so is `_tmp_year=2023` beside `year=2023.parquet`. 0.5.0 skips all three.

**Cause.** `isUnderscorePartition` takes any name with `=` for a partition. Since [an earlier fix](patient-directory-hides-partition.md),
the padded directories beside it no longer hide it.

**Fix.** `partitionNamePattern` applies to the name itself and to its siblings, whatever their types.

**Cost.** A Base64url pseudonym that starts with `_` is skipped and reported, as one without padding is. The first version [also skipped `_key=`](partition-value-resembles-padding.md).

**Tests.** `TestHiddenDirectoryWithBase64PaddingIsSkipped` and `TestTemporaryPartitionBesideAPartitionFileIsSkipped`.
