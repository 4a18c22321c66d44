# Merged patient IDs in a joined manifest give every patient the first patient's second scan

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Two workbooks, of labels and of image paths, had visits 1 and 2 of 3,000 patients, with each patient's ID cells merged.
The mapping had `fill_down: [patient_id]` and joined on the visit. `site check` listed `conflicting_key`, but it and `site train`
exited with 0. The batch was accepted. A marker that only one scan had was at 146 to 148 of 255 in its mean, against 82 in the other
scans (2 of 2 runs). Without merged cells in the joined workbook, it was 87. 0.5.0 leaks the scan too.

One blank ID in a manifest has the same effect without any issue: its scan goes to every patient who has that visit number and no scan.

**Cause.** `fill_down` applies only to the input, which the reference does not state. `indexBlock` treats a blank ID like a missing ID
column, so the row matches every patient with its key.

**Fix.** If `fill_down` lists the patient ID, that column is filled in each joined file too, but not past a malformed record or into
the next file. A row that has a key and still no ID is dropped. It fails `site check` as `blank_joined_id`, because its record
may get a default label (`TestBlankJoinedIDFailsSiteCheck`). Files without the patient ID
column, and the join that supplies the ID, are read as before.

**Cost.** A row with a blank ID is dropped even if its key is unique, so its record gets blank or default fields. A lookup table
must not have an empty column with the patient ID's name: it matches nothing, and `site check` fails.

**Tests.** `TestFilledDownPatientIDOfAJoinedRowMatchesNoOtherPatient`, `TestJoinedRowWithAMissingPatientIDIsDropped`,
`TestJoinedPatientIDIsFilledAcrossBlocksButNotMalformedRecordsOrFiles`.
