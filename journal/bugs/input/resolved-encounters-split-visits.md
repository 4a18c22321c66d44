# Resolved FHIR encounters split a visit that has one URN

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** 12,000 visits, each with one URN in two Bundles, became 24,000 rows without an issue. In one export, only
the first Bundle had the Encounter. In another, its copies had one visit number, and one start in two time zones. 0.5.0
read both correctly.

**Cause.** The key was the Encounter's `id` where its Bundle had the entry, and the URN elsewhere. Without an `id`, it
included `period.start` as written.

**Fix.** The resolution of URNs is [undone](fhir-encounter-references-unresolved.md), so the URN is the key.

**Cost.** A visit with a new URN in each Bundle is split, as in 0.5.0.

**Test.** `TestVisitWithOneURNIsOneRow`.
