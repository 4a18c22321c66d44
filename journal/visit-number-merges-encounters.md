# Encounters with different identifiers merge

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An emergency contact and its admission were in two Bundles, with their own URNs, classes and identifiers. They had no `id`, and
shared a visit number and a start date. 12,000 rows became 6,000 without an issue, all 1,200 positive labels were lost, and `site check` and
`site train` exited with 0. The reference merges URNs only if their identifiers agree. This is a regression from [relating
Encounters](fhir-encounter-references-unresolved.md); 0.5.0 is correct.

**Cause.** `describeEncounter` uses `listVisitIdentifiers` for Bundle entries too, which drops every identifier beside a `VN`.

**Fix.** None yet.

**Test.** `TestEncountersWithOneVisitNumberAndOwnIdentifiersStayApart` is expected to fail.
