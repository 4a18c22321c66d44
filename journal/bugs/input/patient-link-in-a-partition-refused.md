# One patient's broken link refuses scans again, and the error has the patient ID

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An export had `records/year=2023/0.parquet` and the broken link `images/year=2023/patient_id=MRN4711`. `site train`
failed without noise, and wrote that path to its redirected standard error (4 of 4 runs). This is a regression from [refusing unmounted
subpartitions](unmounted-subpartition-omitted.md). Before it, scans trained, and a table was refused without the path. 0.5.0 trains both.

**Cause.** `isInPartDirectory` accepts a parent with a part's partition key anywhere in the tree, so the link is opened as a part.

**Fix.** The parent counts as a partition only if its own parent is above a readable part.

**Test.** `TestBrokenPatientLinkInAPartitionOfImagesIsNoPart`.
