# A visit that starts at 08:00+08:00 is split

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An Encounter had a new URN in each Bundle, one `id`, and the start `08:00:00+08:00`. 6,000 visits became 12,000 rows, with the
warning `split_encounter`. At 08:01 each was one row, as the reference promised for a start with a time of day. This is no regression.

**Cause.** `describeEncounter` took midnight UTC for a date in any offset.

**Still open.** The merge of different URNs was [undone](fhir-encounter-references-unresolved.md), because two visits with a template's
`id` and a converted date have the same records. Such a visit is now split at any start time, as in 0.5.0, with the warning.

**Test.** `TestEncounterWithARealIDAndAURNInEachBundleIsOneRow` is expected to fail.
