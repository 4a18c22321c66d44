# Superseded FHIR results were used

**Found by** the independent check of 0.5.0 (a model), in the input cases, and an independent tester of the clients (a
model).

**Symptom.** A preliminary copy won over a final one that had no `meta`. A `DELETE` entry, or a later version with
another subject, had no effect and no report.

**Cause and fix.** The index left out first versions to save memory. A first pass now finds the repeated ids by their
hashes, and a second indexes all copies of those. Of copies that nothing orders, the last counts, and that is reported.

**Not fixed.** A deletion names no patient. If it were applied by id, one record could change the rows of every patient
in an export whose ids are not unique. Applying it only to a unique id would depend on other patients too. So `site
check` fails with `obsolete_result`, but `site train` only warns. `TestDeletedObservationIsNotUsed` and
`TestObservationMovedToAnotherPatientIsNotUsedForTheFirst` show it.

**Cost.** 8 bytes for each Observation, and one more pass over an export that repeats an id.

**Tests.** `TestLatestCopyWithoutVersionCounts`, `TestRevisionWithoutSamePatientIsReported`.
