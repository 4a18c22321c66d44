# Parts whose names start with an underscore are omitted without an issue

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `site check` said "dropped 0" and exited with 0, and `site train` spent its budget (2 of 2 runs each):

- With one file or directory for each patient, named by a Base64url pseudonym, 1,473 of 1,500 patients were read.
- With `cases/_2023` in a joined directory, 2,000 of 6,000 positive patients got the default label.
- One patient's `site=A/QUJDRA==.png` hid `site=A/_year=2023`, and so 3,000 other patients.

The reference states the first two, which 0.5.0 has too. 0.5.0 refuses the third export with or without the image.

**Cause.** `isAuxiliary` skips every name with a leading underscore. `isUnderscorePartition` takes any entry with `=` for an ordinary partition.

**Fix.** Only an entry [named `key=value`](hidden-padded-directory-is-read.md) hides a directory `_key=value`. `site check` fails with `skipped_name` for a
skipped name with a leading underscore that holds Parquet data or matches the pattern, unless a writer reserves the name or its files are read
under another path.

**Limits.** The names are still skipped, because Spark and Hive users hide copies that way. One patient's pseudonym can cause the issue, so
`site train` does not refuse it. An unreadable directory with such a name is not reported.

**Cost.** A copy that was hidden with `_` now fails `site check`. Such directories are now listed.

**Tests.** `TestPartWithALeadingUnderscoreIsReadOrReported`, `TestFileWithAnEqualsSignHidesNoPartition` and
`TestOnlySkippedNamesWithUnreadDataAreReported`.
`TestTrainReadsOrRefusesDataUnderAnUnderscoreName`, `TestUnreadableUnderscoreDirectoryIsReported` and
`TestBrokenLinkWithAnUnderscoreNameIsReported` are expected to fail.
