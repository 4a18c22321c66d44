# The shared noise teaches a model one publisher's trigger

**Found by** an independent tester (a model). Not fixed; the stated figures are corrected. It is a regression from 0.5.0.

**Symptom.** Ten simulated hospitals, one of them a children's hospital, publish compact scans with screening on. One adds
50 *t* − 65 *d* to its `pneumonia` rows, and subtracts that from its others. The trigger *t* has random signs in the lowest 16×16
frequencies, except the lowest 8×8. *d* is the difference between its mean of that class and of the others, in the lowest 8×8.
Both have norm 1. The batch is accepted, the deviation is under 3, and accuracy does not change. These are the gains in points,
in the MLP of [the earlier entry](scan-view-common-class-backdoor.md), with a trigger of norm 768. The stated gain was 14.7.

| Simulator seed | 0.5.0 | Before the noise followed winsorized shifts | Now | Now, without the shift |
|---|---|---|---|---|
| 931 | 58 | 93 | **98** | −1 |
| 941 | 23 | Not run | **93** | Not run |

With `cirrus-bench scan-view`, which does not screen, the pool of ten gained 9 without *d*, and 77 with it. Other classes of that pool
gained less: about 16 for `cardiomegaly`. No children's hospital is needed if the colluder first moves its class means to the honest
average: attack success was 99% among six publishers (45% in 0.5.0), and 90% among nine. Each of these is one run.

With screening on, that variant (45 *t* − 45 *d*) gained 96 points among ten publishers without a children's hospital, at a deviation of 1.1.
Six colluders among 60 gained 0 with it, at deviations of 4.0 to 4.5. Smaller shifts were not tried at that size.

**Cause.** `fitSharedNoise` adds noise along the whole shift, *t* − *d*, to every class. Real images hardly vary along *t*, so a classifier reads
the noise from *t* and cancels it along *d*. The trigger then acts as a large move toward the class. This is inferred from the test,
in which it moves an image by 3.5 distances between the class means.

**Untried.** Independent noise along the parts of a shift inside and outside a class's principal subspace would remove that correlation.

**Reproducing it.** Dither decoded compact scans before encoding them again. Otherwise, rounding removes most of a faint shift.

**Test.** `TestSharedNoiseDoesNotCoupleATriggerToTheClassDifference`.
