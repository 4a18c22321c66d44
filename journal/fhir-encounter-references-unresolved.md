# FHIR encounter references merged or split visits

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With a contained Encounter `#1` in every Observation, visits four years apart became one row, with the
values of 2019 and the label of 2023. With a new URN in each Bundle for one Encounter `id`, 6,000 visits became 15,000
rows. Neither was reported.

**Cause.** Rows were grouped by the text of the reference, which is local to its Observation or Bundle.

**Fix.** Grouping and the comparison of revisions use the referenced Encounter's `id`, identifiers or start. As for a
subject, only the Observation and its Bundle are read. A contained Encounter without an identifier or a start is a blank
key: its results are grouped by day, and reported as `blank_group_key`.

**Rejected.** Changing the field `encounter`: joined files that have the URN would no longer match. Trusting every `id`:
a template's, such as `encounter` or `1`, would merge visits that their URNs separate. Looking up the URN
alone: another patient's Encounter with that URN could change the patient's rows.

**Cost.** A visit of several days is split if only the local id of its contained Encounter identifies it, or if its
copies differ in identifiers or start. So is one whose URN is resolved in one Bundle and has no entry in another. Visits of
one patient merge if a template gives them an `id` such as `12345`. A joined file still cannot name an Encounter by an
`id` that the reference lacks (`unmatched_key`).

**Still open.** An `id` that could be a template's is not trusted without a start or an identifier.
`TestEncounterWithAURNInEachBundleIsOneRow` is expected to fail.

**Tests.** `TestContainedEncountersGiveOneRowPerVisit`, `TestEncounterURNsGiveOneRowPerVisit` and the others in
`internal/site/records/fhir_encounter_test.go`.
