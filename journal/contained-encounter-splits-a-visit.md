# A contained Encounter with the visit's own id is split

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Each Observation contained its Encounter, with an id that no other visit had. A visit of two days became two rows if the
Encounter had only that id, with `blank_group_key`, or if its copies gave one start in two time zones across midnight, without an issue.
6,000 visits became 9,000 rows, and the cases' results got the default label. `site check` and `site train` exited with 0. 0.5.0 read both exports correctly.

**Cause.** `resolveEncounter` takes the start's day as written, and `buildGroupKey` treats an empty `encounterKey` as a blank key. Both are
costs of [separating visits that share a local id](fhir-encounter-references-unresolved.md).

**Fix.** None yet.

**Test.** `TestContainedEncounterWithItsOwnIDIsOneRow` is expected to fail.
