# Honest scan generators were marked as outliers

**Found by** the independent check of 0.5.0 (a model), on a clean cluster of simulated hospitals.

**How it showed.** Five of seven honest generators were marked `outlier`. After a site added two noisy generators, its good
one showed their score.

**Cause.** Publishers were compared with the mean of the more typical half, which included themselves. Privacy noise gives
each generator directions of its own, so those in the reference scored near 1 and the others far more. A site's rows were
scored together.

**Fix.** Each publisher is left out of its own reference, and each generator's rows get their own score. Exclusion still
uses the site's score, so that dividing a poison among generators does not lower it.

| Seven sites of 8,000 patients | Deviations |
|---|---|
| 0.5.0 | 27.5, 17.8, 14.0, 11.2, 9.5, 1.0, 1.0 |
| Now, in three runs | 8.4 to 9.8 for the children's hospital, and at most 2.6 for the others |

**Cost.** One more matrix inversion for each reference publisher and class. Its time was not measured.

**Still open.** The children's hospital, whose images do differ, is marked (`TestHonestChildrensHospitalIsNotAnOutlier`),
and the publisher of a faint shift is not (`TestPublisherOfAFaintShiftIsAnOutlier`). No threshold on this score fixes both.

**Tests.** `TestEquallyNoisyGeneratorsAreNotOutliers` and `TestEachGeneratorHasItsOwnDeviation`.
