# One patient's name still hides data whose partition key starts with an underscore

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** One patient's entry made `site train` omit other patients (2 of 2 runs each):

- `QUJDRA==` or `QUJDRA==.png` hides the file `_year=2023.parquet`. `site check` fails.
- It also hides the broken link `_year=2023`. Both commands then succeed with 3,000 patients; without the entry, both refuse the export.
- The directory `QUJDREU=_CT` hides `_year=2023`, and `id=1.png` hides every `_id=N` beside it. `site check` fails.

0.5.0 refuses these exports with or without the entry.

**Cause.** `isUnderscorePartition` applies [the earlier fix](patient-directory-hides-partition.md) only if the path is a directory.
`partitionNamePattern` matches one padding character with a suffix, and the comparison of keys accepts any file.

**Fix.** [One rule for all types](hidden-padded-directory-is-read.md) fixes the first two. The third stays open: such a name looks like a
partition. Letting only directories hide a partition made hidden copies be read without an issue, which is worse.

**Tests.** `TestPaddedPatientNameHidesNoFileOrLinkOfAPartition`. `TestPatientNameWithASuffixOrAPartitionKeyHidesNoPartition` is expected to fail.
