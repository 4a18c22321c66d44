# The scan view amplifies a broadband pattern more than was stated

**Found by** an independent tester (a model). Not fixed; the stated figure is corrected.

**Symptom.** One of six publishers, another of which was a children's hospital, added a pattern of many frequencies with norm 50 or 60
to one class, and subtracted it from the other three. With screening on, the view's variance along it rose by 11 to 15 times its
published energy, in six fits on two pools. The manual stated about 3 times. With `cirrus-bench scan-view` and no screening,
it was 15 times now, 19 before [the last change](scan-view-spreads-one-publishers-pattern.md), and 0.4 in 0.5.0.

**Cause.** Each frequency is within the tolerance of `limitClassMeans`, and `fitSharedNoise` sums the variances of all classes' shifts.

**Test.** `TestSharedNoiseDoesNotAmplifyABroadbandPattern`.
