# A template's Observation id dropped every visit but the last

**Found by** an independent tester (a model).

**Symptom.** With the id `crp` in every Bundle, 2,000 of 6,000 visits were read. With `issued`, patients who shared the id
also got a false `obsolete_result`. 0.5.0 read all visits if nothing ordered them.

**Cause.** Copies were recognized by patient and `id` alone.

**Fix.** Observations that nothing orders are separate results if they differ in the day, or in two of URN, encounter and
time. Those that a time or a status orders must differ in URN, encounter and day, and different versions are always
copies. A superseded one that may be a separate result is `ambiguous_revision`, which counts in the noisy input check. An
id of three or more patients is a template's, and no sign of a move.

**Rejected.** Adding the URN or the encounter to the key. A correction may have a new one of each.

**Cost.** The index holds each result that repeats an id.

**Tests.** `TestCopiesUnderNewURNsSupersede`, `TestBundleLayoutKeepsEveryPersonAndVisit`.
