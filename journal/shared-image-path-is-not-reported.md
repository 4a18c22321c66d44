# `site check` does not report an image file that many patients name

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** All 6,000 rows of a manifest named one file, as after copying equally named scans into one directory. `site check` and
`site train` exited with 0, without an issue. A marker that only this scan had was at 244 to 245 of 255 in the mean of the uploaded
batch, against 82 with distinct paths (2 of 2 runs). The batch was rejected, but an auditor downloaded it. File names of 16 digits that
a workbook rounds to 15 likewise give ten patients one scan. 0.5.0 does the same.

**Cause.** Nothing compares the image paths of different patients. The export is wrong, but the privacy design does not list this case.

**Fix.** None yet. Fail `site check` if several patients have one resolved path, without changing a row or `Losses`.

**Test.** `TestImagePathOfSeveralPatientsIsReported`, an expected failure.
