# Courses that start late vanished from generators and the view

**Found by** a tester of the fixes for 0.8.0 (a model). With 150 to 180 late starts at each of six sites, every synthetic course started before day 5.

**Causes.** The count of the courses with another start had 0.5% of the budget, and was not measured again if inconclusive. Behind that, the static
generator's histogram loses a few rows that are spread over many times, and the view winsorized each time alone.

**Fix.**

- The count has the two-stage test of the irregular gaps.
- If it is significant and a minority, a histogram counts the other starts in groups that double in width.
- The sampler maps each drawn start to the same quantile of those shares (`StartMap`), which keeps its ties to the static columns.
- The view winsorizes the distribution function of the starts.

In two runs of the script, the views had 4.8% and 3.4% late starts for 5.0%, and 1.2% and 0.8% for 1.2%. The first run spread each group evenly.

**Failed attempts.** The second count alone gave 0.6% and 0.1%. Spreading each group evenly blurred the weekly starts of a large site, so a group keeps the static generator's shape.

**Cost.** 1% of the budget where it was 0.5%, 3% more if the count is inconclusive, and 4% more with other starts. All new generators and models with measurements have format version 2.

**Still open.** A site with fewer than about 100 other starts publishes none, so the view has none: `TestViewKeepsSharesThatNoSiteFindsSignificant`.

**Tests.** `TestCoursesKeepRareLateStartsAndRareStepsAfterAnEvent`, `TestStartSharesKeepTheTimesThatTheStaticGeneratorFound`, and a setting with other starts in the audit by replay.
