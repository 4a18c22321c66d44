# A contained Encounter with the visit's own id is split

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Each Observation contained its Encounter, with an id that no other visit had. A visit of two days became two rows if the
Encounter had only that id, with `blank_group_key`, or if its copies gave one start in two time zones across midnight, without an issue.
6,000 visits became 9,000 rows, and the cases' results got the default label. `site check` and `site train` exited with 0. 0.5.0 read both exports correctly.

**Cause.** `resolveEncounter` took the start's day as written, and `buildGroupKey` treats an empty `encounterKey` as a blank key. Both are
costs of [separating visits that share a local id](fhir-encounter-references-unresolved.md).

**Fix.** A patient's contained Encounters with one local id and one start instant share a row. The linked entry has the cost.

**Still open.** An Encounter with only an id is still grouped by day, but now reported as `split_encounter` with a warning.
One patient's records do not tell a visit of two days from two visits with a template's id. Only other patients' ids
would, and those must not change the patient's rows.

**Tests.** `TestContainedEncounterWithItsOwnIDIsOneRow` and `TestPossiblySplitVisitIsReported`.
`TestContainedEncounterWithOnlyItsOwnIDIsOneRow` is expected to fail.
