# Joined manifests give every patient the first directory's scan

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Each of 6,000 patients had a directory with `manifest.csv` and `scan.png`. The input was a file of labels, joined with
`studies/*/manifest.csv`. `site check` and `site train` exited with 0, without an issue. The mean of the uploaded batch was the first
patient's scan: a correlation of 0.995, and a marker that only this scan had at 245 of 255, against 82 in the others (2 of 2 runs).
The batch was rejected, but storage nodes keep it, and an auditor downloaded it. With the manifests as `--input`, the marker's
pixels were 82. 0.5.0 does the same.

**Cause.** `encodeImages` resolves every path against `inputFile.path`, which for a join is its first file. A `joinedRow` does not
record its own file. So a path that also exists beside the first manifest reads another patient's scan, and epsilon does not cover
that patient.

**Fix.** None yet. Keep each joined row's file, and take the directory and `isManifest` from it.

**Test.** `TestImagePathIsRelativeToItsOwnJoinedManifest`, an expected failure.
