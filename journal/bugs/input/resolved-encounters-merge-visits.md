# Resolved FHIR encounters merge distinct visits

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** 12,000 visits became 6,000 rows with the values of 2019 and the label of 2023, without an issue. In one
export, each Encounter had the `id` `hl7v2-encounter`, but its own URN, visit number and start. In another, each
contained Encounter had its own local id and start, and the patient's `MR`. 0.5.0 read both correctly.

**Cause.** Any `id` that did not look like a template's replaced the URN. An `MR` replaced the local id and the start.

**Fix.** The resolution of URNs is [undone](fhir-encounter-references-unresolved.md). The local id of a contained
Encounter stays in the key, and an `MR` is ignored.

**Cost.** A visit with a new URN in each Bundle, or with several local ids, is split, as in 0.5.0.

**Test.** `TestDistinctEncountersWithACommonElementStayApart`.
