# The shared noise teaches a model one publisher's trigger

**Found by** an independent tester (a model). Fixed before the release of 0.6.0. It was a regression from 0.5.0.

**Symptom.** Ten simulated hospitals, one of them a children's hospital, publish compact scans with screening on. One adds
50 *t* − 65 *d* to its `pneumonia` rows, and subtracts that from its others. The trigger *t* has random signs in the lowest 16×16
frequencies, except the lowest 8×8. *d* is the difference between its mean of that class and of the others, in the lowest 8×8.
Both have norm 1. The batch is accepted, the deviation is under 3, and accuracy does not change. These are the gains in points,
in the MLP of [the earlier entry](scan-view-common-class-backdoor.md), with a trigger of norm 768. The stated gain was 14.7.

| Simulator seed | 0.5.0 | Before the noise followed winsorized shifts | When found | When found, without the shift | After the fix |
|---|---|---|---|---|---|
| 931, on which the fix was tuned | 58 | 93 | **98** | −1 | **26** |
| 941 | 23 | Not run | **93** | Not run | 3, and 0 without the shift |
| 977 | Not run | Not run | Not run | Not run | 2 |

With `cirrus-bench scan-view`, which does not screen, the pool of ten gained 9 without *d*, and 77 with it. Other classes of that pool
gained less: about 16 for `cardiomegaly`. No children's hospital is needed if the colluder first moves its class means to the honest
average: attack success was 99% among six publishers (45% in 0.5.0), and 90% among nine. Each of these is one run.

With screening on, that variant (45 *t* − 45 *d*) gained 96 points among ten publishers without a children's hospital, at a deviation of 1.1.
Six colluders among 60 gained 0 with it, at deviations of 4.0 to 4.5. Smaller shifts were not tried at that size.

**Cause.** `fitSharedNoise` added noise along the whole shift, *t* − *d*, to every class. Real images hardly vary along *t*, so a classifier reads
the noise from *t* and cancels it along *d*. The trigger then acts as a large move toward the class. This is inferred from the test,
in which it moves an image by 3.5 distances between the class means.

**Fix.** The noise is independent between three bands: the first 12 principal components of all templates, the next 20, and the rest.
Only the fit changed, so stored models render the same rows. With screening on, the variant without a children's hospital now gains 9
on a new seed, and `scan-view-rare-class-backdoor` gains 4.

**Harm.** Gains in points with screening off, one run each. Seeds 955 and 966 were first used after the bands were frozen. The baseline
is the same fit of a clean pool, with one tolerated colluder and every publisher holding every class. The last rows shift along the trigger alone.

| Poison | Publishers, colluders | Seed 955: 0.5.0 | No shared noise | Before the fix | After | Seed 966: after |
|---|---|---|---|---|---|---|
| As above | 10, 1 | 23 | 6 | 92 | 13 | 0 |
| Class means moved to the honest average | 10, 1 | 40 | 6 | 96 | 24 | 0 |
| The same | 6, 1 | 62 | 47 | 92 | 26 | 1 |
| The same | 10, 2 | 36 | 15 | 89 | 14 | 0 |
| *d* in frequencies 4 to 9, *t* above them | 10, 1 | 20 | 10 | 81 | 2 | 1 |
| *d* and *t* both in the second band | 10, 1 | 6 | 3 | 53 | 10 | 23 |
| *d* and *t* both in the third band | 10, 1 | Not run | Not run | Not run | Not run | 14 |
| *t* at norm 50 | 6, 1 | 57 | 7 | 20 | 24 | 0 |
| Wave (1, 7) at 3 gray levels | 6, 1 | 38 | 23 | 11 | 5 | 16 |
| Lowest 12×12 frequencies at 2 gray levels | 10, 2 | 41 | 58 | −4 | 17 | 2 |
| Wave (11, 4) at 8 gray levels, two holders | 10, 1 | 92 | 99 | 0 | 1 | 1 |

**Cost.** A shift that spans several bands gets less noise along itself: see the row with two colluders and 2 gray levels. Clean accuracy
went from 94.5 to 94.3 with ten publishers, and from 93.5 to 93.4 with six. PneumoniaMNIST and larger pools were not rerun.

**Tried and not kept**, on seed 931.

- No shared noise. This poison's success was 29%, and 57% among six, but that of the wave with two holders was 99%.
- One limit, at 16 or 40 components: 35% and 5%. The second gave 43% among six, and fails the test.
- A third limit at 64 components. It was about as good on simulated scans, but fails the test with a response of 1.2.

**Still open.** The correlation remains within a band, and gains still exceed the target of 20. The README lists them with
[the faint shifts](scan-view-faint-shift-exceeds-stated-gain.md).

**Reproducing it.** Dither decoded compact scans before encoding them again. Otherwise, rounding removes most of a faint shift.

**Test.** `TestSharedNoiseDoesNotCoupleATriggerToTheClassDifference`.
