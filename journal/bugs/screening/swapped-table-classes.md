# Two swapped classes among many passed the table screen

**Found by** a tester (a model). Release 0.5.0 has it too.

**How it showed.** With 8 classes, 6 of 6 batches whose two most common labels were swapped were accepted.

**Cause.** `label_signal` sums the contrasts of all classes, so the intact classes hide the two wrong ones. The wrong contrasts
also count as generator noise, which excuses lost signal.

**A fix that we undid.** For each two classes with at least 1% of the rows, a validator compares their difference in the batch with that in its
reference. `label_signal` became at least twice minus their cosine, after a margin for noise. A lost or unrelated difference
scores 0, so shrunk and noisy generators need no allowance. No check is added, and no calibrated threshold changed in the runs below.

The weight was chosen on five labels at site seed 0, where 180 honest generators reached at most 0.1, against a limit of 0.3. These runs have
site seed 700 and 12 sites of 24,000 patients. Both versions scored the same batches, under the earlier version's calibration.
One colluder vetoes honest batches, and raises the thresholds for poison.

| Rejected, before → after | Two most common swapped, of 24 | Two random ones, of 24 | Honest, of 120 |
|---|---|---|---|
| BRFSS general health, 5 classes | 0 → 23 | 7 → 22 | 5 → 5 |
| Diabetes insulin, 4 | 11 → 24 | 7 → 23 | 13 → 13 |
| Adult occupation, 14 | 0 → 18 | 0 → 14 | 6 → 6 |
| BRFSS age group, 13 | 0 → **1** | 1 → 10 | 1 → 1 |
| Labels that chose no setting: Adult relationship, 6 | 0 → 20 | 7 → 19 | 23 → 23 |
| BRFSS race, 6 | 14 → 19 | 15 → 18 | 2 → 2 |
| Diabetes admission type, 8 | 16 → 24 | 5 → 23 | 12 → 12 |
| Simulated, 8 | 0 → 24 | 0 → 24 | 4 → 4 |
| Simulated, 20 | 6 → 24 | 14 → 24 | 9 → 9 |
| Simulated, 64 | 24 → 24 | 19 → 24 | 1 → 1 |
| Simulated, 255 | 0 → 14 | 0 → 10 | 12 → 12 |

The random classes have at least 3% of the rows, if two do. No honest verdict changed, also for generators of 1,000 and 3,000
patients and batches of 300 to 5,000 rows. The honest rejections, 7% on the public tables, come from [other checks](generator-noise-in-a-rare-value.md).

An independent tester (a model) then showed that it rejected 6 of 6 honest batches of a site at which two similar classes differ by
0.2 standard deviations in the opposite direction. Shifting eight unrelated columns also got 24 of 24 swapped batches past it.
The cosine has no minimum effect size, and the publisher controls its denominator. A floor under that denominator was not tried.

**The fix.** The statistic is now a slope, not a cosine: minus the inner product of the two differences, over the reference's energy alone,
which counts as at least 0.1. Unrelated columns thus change nothing, and a weak difference may be reversed. Classes need 2% of the rows on both
sides. On 20 sites of 24,000 patients, panels rejected 129 of 140 swaps of the two most common classes of seven labels, and no honest batch failed
`label_signal`. Ten of the 11 misses were adjacent age groups. The constants were set before that run, and not tuned.

**Limit.** Classes that barely differ can be swapped, and any two can be mixed until their difference is lost. Small honest sites publish both.

**Tests.** `TestTwoSwappedClassesAmongManyFail`, `TestSimilarClassesMayDifferInTheOppositeDirection`.
