# Merged patient IDs in a joined manifest give every patient the first patient's second scan

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Two workbooks, of labels and of image paths, had visits 1 and 2 of 3,000 patients, with each patient's ID cells merged.
The mapping had `fill_down: [patient_id]` and joined on the visit. `site check` listed `conflicting_key`, but it and `site train`
exited with 0. The batch was accepted. A marker that only one scan had was at 146 to 148 of 255 in its mean, against 82 in the other
scans (2 of 2 runs). Without merged cells in the joined workbook, it was 87. 0.5.0 leaks the scan too.

One blank ID in a manifest has the same effect without any issue: its scan goes to every patient who has that visit number and no scan.

**Cause.** `fill_down` applies only to the input, which the reference does not state. `indexBlock` treats a blank ID like a missing ID
column, so the row matches every patient with its key.

**Fix.** None yet. Fill down the joined file's patient ID, or drop and report a joined image whose patient ID is blank.

**Test.** `TestFilledDownPatientIDOfAJoinedRowMatchesNoOtherPatient`, an expected failure.
