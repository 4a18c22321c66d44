# Survival times in a plain table kept 40% of the first year's deaths

**Found by** the project's own evaluation (a model); it was a known issue of 0.7.0.

**Cause.** Steps got 6% of the label's budget at any size, in cells far smaller than their noise, and only the second of two measurements counted as evidence.
A vote then dropped a step unless 1 log odds of it remained beside its curve.

**Fix.** A label model of up to about 100 features gives steps up to 40%, as its noise requires. Cells grow with that noise, both measurements count as evidence, and the
smallest step is 0.25 log odds. A step that is barely significant is scaled down. With eight sites of 16,000 to 60,000 rows and 3 or 11 columns, the view has 0.56 to 1.13 times the first
year's deaths. On a live alliance that was not used for tuning, with ten sites of 30,000 patients and six columns, it had 0.77 times in place of 0.34, and all 60 batches were accepted.

| Attempt | Result |
|---|---|
| Up to 24% | 0.59 to 0.91: too many sites missed the step for the view's middle votes to have it |
| Up to 40% wherever numbers are few | On 24,000 rows of Diabetes (Strack et al.), whose categories need the budget, the mean of ten models lost 0.005 AUC |
| Every significant step at its full size | 0.70 to 1.16. But on seven columns of Adult (Becker and Kohavi), one site in ten found the true step in the capital gain, and lost all of its batches. |
| 40% at large sites too | A step of 1 log odds kept 0.57 in place of 0.53, so the budget is not what limits it |

**Cost.** The sizes at which only some sites find a true step, and risk rejection, are now smaller for tables of few columns. With the first version, on 24,000 rows of BRFSS (CDC), one label model's AUC fell from 0.834 to 0.830, and that of the mean of ten by about 0.001.

**Still open.** A step of 1 log odds keeps about half. The guess is that the curve has already bent toward it, and that its overshoot beside the step is too small to measure. Wide tables
get no more budget, because a row there is in several tails.

**Tests.** `TestSmallSiteKeepsTheDeathsOfTheFirstYear` is no longer expected to fail. `TestViewKeepsThreeQuartersOfAStepOfOneLogOddsInATail` is.
