# A partition whose value is empty or starts with a dot is taken for a padded pseudonym

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** PyArrow writes an empty string as the partition `_ward=`, and SAS's missing value as `_STATE=.`. `site train` omitted such a
partition and succeeded with 3,000 of 6,000 patients (2 of 2 runs). In a joined directory, 2,000 patients got the default label.
`site check` fails, unless the key starts with a reserved name, such as `_started_on`, or the partition is unreadable or a broken link.
0.5.0 refused these exports.

Such a partition also hides no sibling. Beside only `dose=.5` and `dose=.25`, both commands read `_old_dose=1` without an issue. 0.5.0 skipped it.

**Cause.** Since [an earlier fix](hidden-padded-directory-is-read.md), `isUnderscorePartition` applies `partitionNamePattern` to the name and to
its siblings. The pattern excludes an empty value, and one that starts with `.` or `=`.

**Fix.** A name with `=` that does not match the pattern is read if no ordinary sibling has `=`. A sibling also hides a name whose key ends
with its own.

**Cost.** None in speed. One patient's padded name still hides `_key=`. A directory such as `_status=withdrawn` is read as a partition if no
sibling looks like one; 0.5.0 skipped it.

**Tests.** `TestUnderscorePartitionMayHaveAnEmptyValueOrALeadingDot` and `TestHiddenCopyBesidePartitionsWithALeadingDotIsSkipped`.
`TestHiddenDirectoryNamedLikeAPartitionBesidePaddedNamesIsSkipped` is expected to fail.
