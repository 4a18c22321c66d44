# A local midnight written in UTC merges visits

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Two visits of one day had their own URNs and account numbers, a template's `id`, and the start `05:00:00Z`, which is midnight
in New York. 12,000 rows became 6,000 without an issue, all 1,200 positive labels were lost, and `site check` and `site train` exited with
0. The same instant as `00:00:00-05:00` kept them apart. The reference said that midnight is no time of day. This is a regression from
[relating Encounters](fhir-encounter-references-unresolved.md), which named the merge as a cost; 0.5.0 is correct.

**Cause.** `describeEncounter` recognized only a written or UTC midnight, accepted any `id` as identifying, and dropped the differing account
numbers.

**Fix.** Different URNs are no longer merged. The two visits keep their rows, and get the warning `split_encounter`. Excluding every time
zone's midnight would not suffice: a template may write any default time.

**Cost.** A visit with a new URN in each Bundle is several rows, as in 0.5.0, with the warning `split_encounter`.

**Test.** `TestVisitsAtALocalMidnightInUTCStayApart`.
