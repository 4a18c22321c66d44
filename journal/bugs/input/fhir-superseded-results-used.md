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

**Why no fix exists within the privacy rule.** The rule is that adding one patient's records changes no other patient's rows.

1. An export that holds only patient 1's `Observation/a` must give patient 1's row.
2. Add patient 2, whose only record in an incremental export is `DELETE Observation/a`. Ids repeat between servers and in templates, so
   this is a possible export. By the rule, patient 1's row stays.
3. That export is byte for byte the input of `TestDeletedObservationIsNotUsed`, which requires the row to be removed.

So no function of the export satisfies both. Weaker variants fail too:

| Variant | Why it fails |
|---|---|
| Delete only an id that one patient has, and allow for one more changed patient in the noise | One patient's k deletions, or k Observations with colliding ids, change k other patients. k has no bound. |
| Make `site train` refuse a matching deletion | One record would decide exactly whether a fit runs. |
| Treat deletions as public, like the mapping | A deletion exists only because its patient does, so that patient would be unprotected. |

A fix needs what the entry lacks: its subject, or a guarantee from outside the export that ids are unique.

**Cost.** 8 bytes for each Observation, and one more pass over an export that repeats an id.

**Tests.** `TestLatestCopyWithoutVersionCounts`, `TestRevisionWithoutSamePatientIsReported`.
