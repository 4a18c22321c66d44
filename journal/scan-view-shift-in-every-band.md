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

**Test.** `TestSharedNoiseDoesNotCoupleATriggerWithinABand` shows the coupling in one band, not the gain. The trigger moves an image
by 1.84 distances between the class means, against a limit of 0.5, and by 0.02 if the shift omits *d*.
