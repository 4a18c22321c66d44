# The quality report approved generators that distort a column

**Found by** the independent check of 0.7.0 (a model). Troponin's distance was 0.59 among its values, and the report printed 0.06. A course generator with a third
of the real event rate was "usable for describing single columns". The report and `site check` printed "dropped 0" after dropping 81,555 late steps. Default lab reports
repeated advice about constraints up to 13 times.

**Causes.** The only measure of a column was the distance over all its cells, which cannot exceed the share of cells with a value, or that of a rare class. A late step
is dropped from a course but kept in a survival table, so its issue had no effect on the counts. Each blurred tail was an exclusion with the same advice.

**Fix.** The distance is the larger of that over all cells and that over the values. The verdict excludes each column whose mean, tails, categories, share of values, or
events per course are significantly off. The count of dropped rows includes late steps. Blurred tails are one exclusion for each outcome, with advice only if 99% of at least 50 real rows have one class.

Real generators at epsilon 1, one run each:

| Table, patients | Mean distance before; now | Excluded columns |
|---|---|---|
| Labs, 8,000 | 0.059; 0.084 | 8 of 35 |
| Labs, 24,000 | 0.035; 0.050 | 3, among them troponin with a mean of 420 for 40 |
| Labs, 160,000 | 0.012; 0.020 | None |
| Stays, 3,000 | 0.060; 0.089 | 6 of 10 |
| Stays, 24,000 | 0.014; 0.032 | 2 |

**Failed attempts.** A factor of 2 and a difference of one point for every tail listed 1% tails that had become 2%, and could not list one that had vanished. Advice for
any tail with one class still appeared for the highest lactates, which all had sepsis.

**Tests.** `TestDistanceComparesAMostlyMissingColumnAmongItsPresentValues`, `TestVerdictExcludesAColumnWithADistortedStatistic`, `TestVerdictExcludesTheEventOfCoursesWithAThirdOfItsRate`,
`TestBlurredTailsWithoutARuleAreOneExclusionWithoutAdvice`, `TestDroppedRowCountIncludesEachLateStepOnce`.
