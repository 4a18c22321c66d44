# Resolved FHIR encounters merge distinct visits

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** 12,000 visits became 6,000 rows with the values of 2019 and the label of 2023, without an issue. In one
export, each Encounter had the `id` `hl7v2-encounter`, but its own URN, visit number and start. In another, each
contained Encounter had its own local id and start, and the patient's `MR`. 0.5.0 read both correctly.

**Cause.** `getEncounterIdentity` trusts any `id` that `templateIDPattern` does not match. `encodeVisitIdentifiers`
accepts an `MR`, and `resolveEncounter` then ignores the start.

**Possible fix.** Separate Encounters with different visit numbers, and ignore identifiers of a person.

**Test.** `TestDistinctEncountersWithACommonElementStayApart`.
