# Courses lost their long gaps

**Found by** the independent check of 0.7.0 (a model). With 3% of gaps of 20 to 60 days, the view's last day and day of onset were about half of the real ones.

**Causes.** Every site dropped all gaps but the most common if their share was below 15 standard deviations of a histogram's noise. The shares weighed each patient
alike, while time adds up over gaps. The view winsorized each length alone, and nothing calibrated the gaps.

**Fix.**

- A count of the patients with an irregular gap decides, at 3 standard deviations. With 3% of gaps, that is a fifth of the patients.
- Those gaps get their own count, total time and histogram, in which no regular gap dilutes them.
- The view winsorizes the distribution function of the gaps.
- Calibration fits the gap's cut points to the target. It draws its own courses, so it costs no privacy.

The script's view now has 1.04 of the long gaps, 1.05 of the last day and 0.99 of the day of onset. I tuned on another simulator, with 1,000 to 10,000 patients, daily and weekly
steps, and 0.5% to 50% of irregular gaps. There, a view of five sites had 0.92 to 1.10 of the last day.

**Cost.** Regular records pay 1.5% of the budget, or 4.5% if the first count is inconclusive. Irregular ones pay 6% to 10% more. The gaps no longer take a column's part of the levels' 12%.

**Tests.** `TestCoursesKeepRareLongGapsAndTheStepsAfterAnEvent`, `TestViewKeepsLongGapsOfDifferentLengths`, and a setting with irregular gaps in the audit by replay.

**PhysioNet after all fixes to courses** (`--seed 42`). A generator's AUC was 0.755 and 0.751, against 0.759 in one run just before them and 0.768 in 0.7.0. So they may cost about 0.006.
The view's was 0.752, against 0.751 in 0.7.0. A trigger gained at most 2.7 points. Screening passed all 200 honest batches, and rejected all 20 poisoned ones. The figures for NHANES and for 32,000 patients were not measured again.
