# A visit that starts at 08:00+08:00 is split

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An Encounter had a new URN in each Bundle, one `id`, and the start `08:00:00+08:00`. 6,000 visits became 12,000 rows, with the
warning `split_encounter`. At 08:01 each is one row, as the reference promises for a start with a time of day. This is no regression.

**Cause.** `describeEncounter` takes midnight UTC for a date in any offset.

**Fix.** None yet.

**Test.** `TestVisitThatStartsAtMidnightUTCIsOneRow` is expected to fail.
