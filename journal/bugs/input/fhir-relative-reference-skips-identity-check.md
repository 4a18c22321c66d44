# A subject `Patient/ID` bypassed every FHIR identity check

**Found by** an independent tester (a model).

**Symptom.** 20 people with a new `id` in each Bundle and one `MR` each were 4,000 patients. `site check` passed, and
training used 200 rows of each person. 1,500 people who were all `Patient/1` were one patient. 0.5.0 did the same.

**Cause.** A Patient was checked only if a subject was its URN.

**Fix.** A Patient is also checked if a subject in its Bundle names its `id`. So is any Patient with an `id` and an
`MR`, as in a bulk export or a joined file. No row changes.

**Rejected.** Comparing the other identifiers of bulk exports. Without birth dates, an insurer's number would refuse a
correct one. That left [a gap](fhir-bulk-export-skips-identity-check.md), so they are now compared.

**Cost.** These exports now have [the costs of the check](fhir-one-urn-splits-patient.md). One duplicate registration
under one `MR` fails `site check`.

**Tests.** `TestRelativeReferenceIsCheckedLikeAURN`, `TestRecordNumberOfSeparatePatientResourcesIsChecked`.
