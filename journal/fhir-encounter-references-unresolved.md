# FHIR encounter references merged or split visits

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With a contained Encounter `#1` in every Observation, visits four years apart became one row, with the
values of 2019 and the label of 2023. With a new URN in each Bundle for one Encounter `id`, 6,000 visits became 15,000
rows. Neither was reported.

**Cause.** Rows were grouped by the text of the reference, which is local to its Observation or Bundle.

**Fix, for contained Encounters only.** Grouping and the comparison of revisions use the local id together with the
Encounter's identifiers, or else its start day. This can only split the groups of 0.5.0, and reads nothing outside the
Observation. Without an identifier or a start, results are grouped by local id and day, and reported as `blank_group_key`.

**Undone.** f0dff348 also replaced a URN by the `id`, identifiers or start of its entry, and dropped the local id. That
[merged visits](resolved-encounters-merge-visits.md) and [split visits](resolved-encounters-split-visits.md) that 0.5.0
read correctly, and let one patient's Encounter [change another's rows](encounter-of-another-patient.md). One Bundle does
not show whether the URN or the `id` is constant, and no pattern recognizes every template's `id`.

**Rejected.** Changing the field `encounter`: joined files that have the reference would no longer match.

**Cost.** A visit with a contained Encounter is split without an issue if its copies differ in identifiers or, without
any, in the start day as written. A visit of several days is split, and reported, if it has only a local id.

**Still open.** A visit with a new URN in each Bundle is split without an issue, as is one with several local ids.
`TestEncounterWithAURNInEachBundleIsOneRow` and `TestEncounterWithARealIDAndAURNInEachBundleIsOneRow` are expected to fail.
Visits with one local id still merge if their only identifier is the patient's and lacks the type `MR`.

**Tests.** `TestContainedEncountersGiveOneRowPerVisit`, `TestContainedEncountersWithDifferentLocalIDsStayApart` and the
others in `internal/site/records/fhir_encounter_test.go`.
