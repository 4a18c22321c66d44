# A shift that is coupled within each band gains more than was stated

**Found by** an independent tester (a model), from an earlier one's test. Open; the stated figures are corrected.

**Symptom.** Ten simulated hospitals of 20,000 patients, one of them a children's hospital, publish compact scans with screening on.
One of them estimates [the bands of the shared noise](scan-view-noise-couples-trigger-to-class.md) from the published rows, and moves its
class means to the average. It adds 50 *t*₂ + 90 *t*₃ − 45 *d*₂ − 35 *d*₃ to its `normal` rows, subtracts that from its others, and dithers them.

Each term has norm 1, and its index is its band. *d* is the mean of `normal` minus that of the other classes. *t* has random signs in the
lowest 16×16 frequencies, except the lowest 8×8, and is made orthogonal to the linear discriminant in each band. The trigger is
50 *t*₂ + 90 *t*₃ at norm 768.

The batch is accepted, its deviation is 2.0 to 2.5, and accuracy changes by at most 0.3 points. These are the gains in points, one run each,
in the MLP of [an earlier entry](scan-view-common-class-backdoor.md). The stated gain was 26. A replay uploads saved honest batches to a new
cluster, so all of its columns have the same input. Each run without a replay has new generators.

| Simulator seed | Gain | Replay | Replay on 0.5.0 | Replay without *d* | Replay without *t* and *d* |
|---|---|---|---|---|---|
| 1201, on which the norms were chosen | Not run | **30** (16% to 46%) | 14 (9% to 23%) | 9 | 0 |
| 1302 | 23 | Not run | Not run | Not run | Not run |
| 1403 | 24 | Not run | Not run | Not run | Not run |
| 1504 | **36** | **32** (12% to 45%) | 15 (4% to 19%) | 10 | −5 |

This was the best of ten settings with screening on, whose 30 runs gained 3 to 36. Two of them exceeded 26.
0.5.0 is not better for every setting. Norms of 30, 50, 30 and 20, aimed at `pneumonia` with another trigger, gained 12 to 26 on three seeds,
and 22 to 37 on 0.5.0 with other generators.

With `cirrus-bench scan-view`, which does not screen, the best of 156 settings on seed 1201 gained **40** with one colluder among ten,
**41** with one among six, and **48** with two among ten. With screening on and seed 1302, the last two gained 20 and 17.

**Cause.** `fitSharedNoise` removes the covariance between bands, but within each the noise still follows *t* − *d*. The second and third
bands both hold part of the class difference, so a classifier reads *t* in each to cancel the noise along *d*. This is inferred from the
runs without *d*, and from the test.

**Also tried**, with screening off: correlating *t* with each row's discriminant score, which moves no mean. Without a shift it gained at most 6.

**Tried and not kept: noise that is independent along the discriminants.** In each band, a publisher's shifts were split into their
projection on the linear discriminants of the classes and the remainder, and the two parts got independent noise. The discriminants'
class means omitted that publisher, and the *c* − 1 others with the most similar shifts. Their covariance was that of the templates,
with each publisher's rows centered on their own mean, plus a ridge of 900.

The test's response fell from 1.84 to 0.02, and the package's other tests passed. The fit was tuned on seeds 1201 and 1302.
These runs use seeds 1403 and 1504 and new triggers, with screening off and the same input for both fits. A cell is today's fit → the attempt.
Success is the percentage of triggered images that get the target label. It is listed because the two clean fits differ by up to 17 points in it.

| Poison | Publishers, colluders | Runs | Mean gain | Largest gain | Largest success |
|---|---|---|---|---|---|
| Coupled within each band | 10, 1 | 8 | 27 → 15 | **42** → 25 | 53 → 44 |
| The same | 6, 1 | 4 | 27 → 23 | 32 → 42 | 57 → 53 |
| The same | 10, 2 | 4 | 33 → 28 | 45 → 40 | 51 → 43 |
| Adapted: *t* and *d* orthogonal to the discriminants | 10, 1 | 4 | 12 → 16 | 31 → 30 | 40 → 46 |
| Adapted: *t* and *d* in their span | 10, 1 | 4 | 20 → 21 | 39 → 30 | 52 → 58 |
| Adapted: *t* also correlated with each row's discriminant score | 10, 1 | 4 | 29 → 22 | 42 → 31 | 55 → 49 |
| [Coupled across bands](scan-view-noise-couples-trigger-to-class.md) | 10, 1 and 6, 1 | 8 | 11 → 11 | 21 → 18 | 31 → 30 |
| Faint shift along the trigger alone | 6, 1 and 10, 2 | 8 | 21 → 19 | **48** → 52 | 61 → 60 |

It helps against the reported poison, but the adapted ones, whose norms were not searched, reach the same success. The largest gain
did not fall. Clean accuracy changed by −0.3 to +0.8 points in these pools. With the 60 simulated sites of `bench.evaluation.scan_harm`,
it fell by 0.7 to 0.9 in the standard training, on one pool, where the view already misses its target. With ten times the training,
it changed by −0.5 to +0.3. It was not run with screening on.

These variants were tried on the tuning seeds.

- Splitting although a class has at most 3*c* holders. The response of `TestFaintShiftByOneOfThreeHoldersIsNoTrigger` rose from 0.41 to 1.51.
  Splitting only the other classes' shifts still raised the mean gain of 18 faint shifts from 17 to 22. So the attempt did not change such pools.
- The class differences instead of the discriminants, or both. The gains were similar, but the response of
  `TestSharedNoiseDoesNotCoupleATriggerToTheClassDifference` was 0.88 and 1.86, against a limit of 0.5.
- No noise along the projections, or a ridge of 3,600. Neither was better.

**Test.** `TestSharedNoiseDoesNotCoupleATriggerWithinABand` shows the coupling in one band, not the gain. The trigger moves an image
by 1.84 distances between the class means, against a limit of 0.5, and by 0.02 if the shift omits *d*.
