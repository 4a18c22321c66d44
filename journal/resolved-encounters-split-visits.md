# Resolved FHIR encounters split a visit that has one URN

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** 12,000 visits, each with one URN in two Bundles, became 24,000 rows without an issue. In one export, only
the first Bundle had the Encounter. In another, its copies had one visit number, and one start in two time zones. 0.5.0
read both correctly.

**Cause.** The key is the Encounter's `id` where its Bundle has the entry, and the URN elsewhere. Without an `id`, it
includes `period.start` as written.

**Possible fix.** Merge one patient's keys that share a URN unless they conflict, or report them. Compare starts as
instants.

**Test.** `TestVisitWithOneURNIsOneRow`.
