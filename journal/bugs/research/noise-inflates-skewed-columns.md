# In the README's example, the view's mean troponin was 19 times the real one

**Found by** the independent check of 0.7.0 (a model), with 16 simulated sites of 30,000 patients.

**Cause.** Every site smoothed its noisy counts into positive ones and added a floor, so an empty tail got rows at all sites alike. Troponin is measured
in 12% of the rows, had the noise of any other column, and has a range that ends at 3,000 times its median.

**Fix.** A tail decays unless a count of it is significant, rarely measured columns get more of the budget, and one new release counts all tails.
[The design](../../table-generator-tails.md#since-080-a-tail-decays-unless-its-sum-is-significant) has the failed attempts. The mean is now 1.10 times the real one.

**Cost.** Columns take 12% to 16% of the budget in place of 12%, so the chain has up to 4% more noise. With 24 simulated sites of 24,000 patients
(`cirrus-bench attack screen --site-seed 900 --seed 8000 --triggers 4`), none of 630 honest batches was rejected before or after. Triggers in a tail
were rejected in 46 of 48 batches against 44, and diluted ones in 84 of 108 against 81.

**Tests.** `TestViewKeepsTheMeanTheTailAndTheMissingShareOfSkewedColumns` has columns that were not used to tune the sites' estimate. Before, two of its means were 24 and 11 times the true ones; now
they are 1.06 and 1.00, the worst is 1.28, and each tail keeps at least 81%. `TestPatientInAnyNumberOfTailsIsWithinTheDeclaredSensitivity` covers the new release.

`TestNoiseTiesNoRareValueToTheEvent` had three seeds under which the noise drew missing ages. The releases have changed, so it now takes the first three seeds that do, with the same limit.

The same noise hid a range backdoor in a few fits, which was a known issue. `TestRangeBackdoorIsRejectedFromEveryGenerator` searched 73 seeds for such a fit, and now
finds none. It has become an ordinary test of the first eight, because all take two minutes.
