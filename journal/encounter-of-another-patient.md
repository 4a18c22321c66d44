# An Encounter without a subject reference changes another patient's rows

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The Encounters of one Bundle named their subjects by `identifier`. One added patient's Encounters repeated
the others' URNs, and 1,000 rows became 501 without an issue. This is a regression from resolving encounter references.

**Cause.** `encounterIndex` files such an Encounter under the empty subject, where it matches every patient, and the
last entry wins.

**Possible fix.** Do not index an Encounter whose subject has no reference, unless it has no subject at all.

**Test.** `TestEncounterWithALogicalSubjectChangesNoOtherPatient`.
