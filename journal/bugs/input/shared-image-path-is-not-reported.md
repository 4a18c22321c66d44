# `site check` does not report an image file that many patients name

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** All 6,000 rows of a manifest named one file, as after copying equally named scans into one directory. `site check` and
`site train` exited with 0, without an issue. A marker that only this scan had was at 244 to 245 of 255 in the mean of the uploaded
batch, against 82 with distinct paths (2 of 2 runs). The batch was rejected, but an auditor downloaded it. File names of 16 digits that
a workbook rounds to 15 likewise give ten patients one scan. 0.5.0 does the same.

**Cause.** Nothing compares the image paths of different patients. The export is wrong, but the privacy design does not list this case.

**Fix.** `site check` fails with `shared_image`, or `repeated_image` without patient IDs, if several patients have one resolved
file or one joined image. No row changes. The input check has a further limit, of 1,000/epsilon patients or half of all. Its score is a
maximum of limits, so that costs no budget. The count is the larger of two, to each of which one patient's records add at most 1: the
further patients of the most widely shared image, and the patients whose first image is the first of another.

**Rejected.** The number of patients who share any image: one patient who names every file adds all the others. The maximum over files
of the patients who have that file or an unreadable one: it is 10 for the rounded names, and would lower the limit for unreadable
images from 50%. Nor does it hide the deletion of a shared file: with two files of 1,000 patients each, deleting one doubles it.

**Cost.** One path in memory and one resolution of links for each row.

**Still open.** Below the limit, only `site check` objects: one patient can cause a shared file, so `site train` cannot refuse it. The
existence of a file that many patients name changes all of their rows, and so the chance of a refusal. Copies and hard links are not
compared.

**Test.** `TestImagePathOfSeveralPatientsIsReported`, `TestSharedImageFileFailsSiteCheck`, `TestWidelySharedImagesAreRefused`,
`TestPatientWithSharedImagesChangesEachScoreByAtMostOne`. `TestImageSharedBelowTheLimitIsNotTrainedOn` is an expected failure.
