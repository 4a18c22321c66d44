# Encounters with different identifiers merge

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An emergency contact and its admission were in two Bundles, with their own URNs, classes and identifiers. They had no `id`, and
shared a visit number and a start date. 12,000 rows became 6,000 without an issue, all 1,200 positive labels were lost, and `site check` and
`site train` exited with 0. The reference merged URNs only if their identifiers agree. This is a regression from [relating
Encounters](fhir-encounter-references-unresolved.md); 0.5.0 is correct.

**Cause.** `describeEncounter` used `listVisitIdentifiers` for Bundle entries too, which drops every identifier beside a `VN`.

**Fix.** Different URNs are no longer merged. The two Encounters keep their rows, and get the warning `split_encounter`. Comparing all
identifiers would not suffice: a contact and its admission may have only the visit number.

**Cost.** A visit with a new URN in each Bundle is several rows, as in 0.5.0, with the warning `split_encounter`.

**Tests.** `TestEncountersWithOneVisitNumberAndOwnIdentifiersStayApart` and `TestEqualEncountersWithDifferentURNsStayApartAndAreReported`.
