# A template's Observation id still dropped visits without an issue

**Found by** an independent tester (a model).

**Symptom.** 2,000 of 6,000 visits were read, and `site check` passed, if the entries had no URN or one URN, or if a
join supplied the patient ID. 0.5.0 did the same.

**Cause.** `ambiguous_revision` required two URNs, and was discarded with the other identity checks if the mapping named
another patient field.

**Fix.** Another encounter and time suffice, and so does another day if there are no encounters. The superseded
Observation passes through the joins, so it counts for the patient of its row.

**Not fixed.** The visits are reported, not read, because a correction may change the same elements.
`TestTemplateIDWithoutURNsKeepsEveryVisit` shows it.

**Tests.** `TestSupersededResultOfAnotherVisitIsReported`.
