# The scan view amplifies a broadband pattern more than was stated

**Found by** an independent tester (a model). Not fixed; the stated figure is corrected.

**Symptom.** One of six publishers, another of which was a children's hospital, added a pattern of many frequencies with norm 50 or 60
to one class, and subtracted it from the other three. With screening on, the view's variance along it rose by 11 to 15 times its
published energy, in six fits on two pools. The manual stated about 3 times. With `cirrus-bench scan-view` and no screening,
it was 15 times now, 19 before [the last change](scan-view-spreads-one-publishers-pattern.md), and 0.4 in 0.5.0.

**Cause.** Each frequency is within the tolerance of `limitClassMeans`, and `fitSharedNoise` sums the variances of all classes' shifts.

**Tried.** [Independent noise in bands](scan-view-noise-couples-trigger-to-class.md) leaves it at 12.4 times, in one run with screening on,
in which the pattern also gained 33 points as a trigger. Without the shared noise, the view's variance along the pattern was about 1,700
instead of 6,600, but a wave in a class with two holders gained 99 points instead of 1. So the noise stays.

Another attempt capped the noise's variance in each direction at that of the published rows within a class. It was added to a prototype of
[the split along the discriminants](scan-view-shift-in-every-band.md). This entry's test and `TestSharedNoiseDoesNotAmplifyALowFrequency`
then passed, but the noise no longer hid a shift. `TestShiftByOneHolderDoesNotSeparateClasses` measured 0.56, and
`TestSharedNoiseDoesNotCoupleATriggerToTheClassDifference` 1.64, against limits of 0.5. The mean gain of eight poisons on the
tuning seed rose from 20 to 23 points. The cap was not kept.

**Test.** `TestSharedNoiseDoesNotAmplifyABroadbandPattern`.
