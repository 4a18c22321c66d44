# A faint shift of a common scan class gains more than was stated

**Found by** an independent tester (a model). The stated figure is corrected; the backdoor is not fixed.

**Symptom.** One of six publishers, another of which was a children's hospital, shifted a common class by the wave (1, 7) at 3 gray
levels. It gained 30 to 37 points in five runs with screening on, and was not marked. The README stated 24. 0.5.0 gave 47 in one run.

**Cause.** The [known limit](scan-view-common-class-backdoor.md) of the shared noise. This wave was used to tune the fix at 8 gray
levels, and is not among the triggers of its table.

**Fix.** The README and the manual state 37 points. After [a later change](scan-view-spreads-one-publishers-pattern.md), other
triggers gained up to 16.0 in such pools. That change does not address low frequencies, so the larger figure stays.

**Two colluders among ten.** With screening off and simulator seed 1504, the wave (4, 6) at 3 gray levels gained 48 points
(14% to 61%) toward `pneumonia`. The stated figure was 45. On seed 1403, it gained 32.

**Test.** `TestPublisherOfAFaintShiftIsAnOutlier`.
