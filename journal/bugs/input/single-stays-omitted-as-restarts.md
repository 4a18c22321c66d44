# Patients with one stay were omitted as having two

**Found by** a tester of this release's fixes (a model).

**Symptom.** Four sorted Parquet parts with two records an hour lost every patient. An unsorted file with three weights
lost two thirds.

**Cause.** Recurring times ignored the files' boundaries. Two static values counted as two stays if each was one run of
the input, which a shuffle of three gives by chance.

**Fix.** Three or more sorted files are parts of one stay, unless one has the first times of another. Runs of static values
count only if the rows are sorted within them, or if a shuffle gives them with a chance below 1e-3. Each result now holds
its file, for 4 bytes; its row's file was wrong when records of two files merged.

**What remains.** Two files, or one that is sorted by device and then by hour, have the same bytes as two stays. They are
still refused, with the advice to set `time_per`. Three stays in three files with irregular times and equal static values
merged, until [the files' names decided](stays-in-separate-files-merge.md).

**Rejected.** Ignoring all recurrences between files: two stays in yearly files would merge.

**Tests.** `TestSortedPartsOfOneStayAreNoRestart`, `TestOrderOfShuffledMeasurementsIsNoRestart`.
