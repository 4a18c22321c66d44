# Joined manifests give every patient the first directory's scan

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Each of 6,000 patients had a directory with `manifest.csv` and `scan.png`. The input was a file of labels, joined with
`studies/*/manifest.csv`. `site check` and `site train` exited with 0, without an issue. The mean of the uploaded batch was the first
patient's scan: a correlation of 0.995, and a marker that only this scan had at 245 of 255, against 82 in the others (2 of 2 runs).
The batch was rejected, but storage nodes keep it, and an auditor downloaded it. With the manifests as `--input`, the marker's
pixels were 82. 0.5.0 does the same.

**Cause.** `encodeImages` resolved every path against `inputFile.path`, which for a join is its first file. A `joinedRow` did not
record its own file. So a path that also existed beside the first manifest read another patient's scan, and epsilon did not cover
that patient. The first file also decided whether a cell was a path or an embedded image.

**Fix.** Each `joinedRow` keeps the path, format and separator of its file, and `getCellFile` returns them. Two rows with one key
and equal paths that name different files are reported as `conflicting_key`. Each file of a split `--input` already had its own
directory. The fix does not withdraw a batch that 0.5.0 trained from such a join.

**Cost.** A pointer for each joined row.

**Still open.** A manifest row without the patient ID applies to every record with its key, as any joined row does. If several
patients share that key, they get the first row's scan (`TestJoinedRowWithoutAPatientIDChangesOnePatient`).

**Tests.** `TestImagePathIsRelativeToItsOwnJoinedManifest`, `TestJoinMayMixManifestsAndEmbeddedImages` and
`TestEqualImagePathsConflictOnlyIfTheyNameDifferentFiles`. With the fixed programs, the tester's marker is 82.
