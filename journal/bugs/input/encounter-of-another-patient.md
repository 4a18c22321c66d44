# An Encounter without a subject reference changes another patient's rows

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The Encounters of one Bundle named their subjects by `identifier`. One added patient's Encounters repeated
the others' URNs, and 1,000 rows became 501 without an issue. This was a regression from resolving encounter references.

**Cause.** Such an Encounter was indexed under the empty subject, where it matched every patient, and the last entry won.

**Fix.** The resolution of URNs is [undone](fhir-encounter-references-unresolved.md), so no Encounter entry affects a row.

**Cost.** A visit with a new URN in each Bundle is split, as in 0.5.0.

**Test.** `TestEncounterWithALogicalSubjectChangesNoOtherPatient`.
