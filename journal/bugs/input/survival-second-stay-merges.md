# Two stays merged in a survival table

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** A patient who was censored on day 30 of one stay died on day 3.

**Cause.** A stay of one row was a single point in time, which overlaps nothing.

**Fix.** Each stay of a survival table has lasted from 0, so any two named stays overlap. Without a field, the static
values and the order of the events decide, and any other repeated row is reported.

**Tests.** `TestSecondStayOfASurvivalTable`.
