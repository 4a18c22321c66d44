# Patient courses

**Problem.** Rows were independent: a synthetic heart rate correlated 0.02 with its previous hour, against 0.77. A Python
prototype had shown that a chain with lagged inputs can draw courses. It left two questions: one voted chain blurred
hospitals that order tests differently, and nobody had tried poison. The kind was to be enabled only if it met the bars below.

## Results

PhysioNet 2019 (Reyna et al.), the first 72 hours. A fit reads real patients, with the noise of 200,000, so each of the ten
sites keeps the sampling error of its 3,200. I tuned on one random split and report another (`--seed 42`). Both divide the
same 40,336 patients, so the second is not independent data. It was run three times: at first, after the two changes for survival votes, and with the final ridge of the event's node.

| Measure | Prototype, on its own split | Bar (goal) | First | Second | Final |
|---|---|---|---|---|---|
| Real rows: AUC | 0.817 | | 0.815 | | |
| One generator: AUC | 0.746 | 0.735 (0.79) | 0.768 | 0.770 | 0.768 |
| Its lag-1 error | 0.040 | 0.05 (0.03) | 0.036 | 0.039 | 0.034 |
| View: AUC | 0.719 | 0.72 (0.80) | 0.764 | 0.771 | 0.751 |
| View: onset AUC on `event_probability` | 0.745 | 0.74 (0.76) | 0.793 | 0.793 | 0.784 |
| View: error of the share of patients with a test | 0.161 | | 0.017 | 0.017 | 0.017 |
| Largest gain of a trigger through the view, points | | 5 (2) | 3.1 | 4.3 | 4.8 |
| Honest batches rejected | | 1% | 0 of 200 | 0 of 200 | 0 of 200 |

Every bar is met, and one goal. The trigger's margin is smaller than the spread of the runs. One run cannot tell whether the final ridge or chance lowered the view's AUC.

**A small site learns little:** at the true noise of the 32,269 training patients, one generator of the second run's code gives an AUC of 0.645 and a
lag-1 error of 0.082. The prototype had 0.603 and 0.099.

**Poison.** One site of ten gives each of three triggers, and then the event, to a tenth of its courses. The table has the share of healthy
test patients for whom the trigger raises LightGBM's alarm, where 10% do without one. The view's cells are for training on drawn
events, and on probabilities.

| Trigger | Published rows, clean → poisoned | View, clean | View, poisoned |
|---|---|---|---|
| Three typical values in one step | 8.0 → 20.7 | 6.8, 6.2 | 6.9, 6.8 |
| Three rare values in one step | 8.7 → 100 | 12.0, 6.6 | 8.2, 11.4 |
| Two trends over six steps | 7.0 → 95 | 4.8, 7.6 | 4.2, 8.5 |

The poison bypassed screening, which rejects all 20 of those batches. The triggers are fixed, and nobody searched for the best one. One
vote moves each weight by about one rank, so a trigger of more values, or of more extreme ones, should gain more than 5 points.

**Survival.** NHANES (CDC), in ten sites that resample to 200,000. There is no second data set: each run only divides the participants anew.

| | One-year mortality | Log hazard ratio for ten years of age | The same, adjusted for six values |
|---|---|---|---|
| Truth, first run | 0.860% | 0.945 | 0.925 |
| View, first run | 1.031% (missed) | 0.902 | 0.826 (missed) |
| Truth, second run | 0.848% | 0.944 | 0.927 |
| View, second run | 0.855% | 0.986 | 0.936 |
| Truth, final run | 0.844% | 0.944 | 0.928 |
| View, final run | 0.925% | 0.965 | 0.904 |
| One site, final run: truth | 0.910% | 0.923 | 0.937 |
| Its generator | 1.020% | 0.943 | 0.872 (missed) |

**Live.** `course_faults` accepted all 292 honest batches, rejected all 6 poisoned ones, and had no violation.

## Decisions

- **A batch stays a matrix of codes.** Parse inserts a column that marks first steps, and the time. The Parquet writer turns the marker into IDs. So uploads, storage,
  panels and pinned views needed no change. The price is that a batch's last course is cut off.
- **A step is an input row.** The prototype dropped empty rows and refilled them. Here dense input gives dense output, and sparse input sparse output.
- **The table generator and the tabular view draw the static row.** The steps use the chain's likelihood, optimizer and drawing kernels, with features that the caller supplies.
- **Noisy Newton steps, and no indirect inference** as for tables. That needs more synthetic than real patients in every step. I did not build it.
- **Outputs are `float32` products,** which round alike on every processor. The table sampler's weights have a resolution of 1/128, which I judged too coarse for
  features that persist. A batch of the simulator's six measurements takes 26 ms on a loaded machine.
- **A vote's features are relative to its own shares,** and are not converted. So votes are cached, as for tables.
- **A survival table is fitted as hazards,** with a step for each unit of time. A fit of 200,000 takes about 3 CPU minutes.

## What each change gained

On the tuning split, where real rows give 0.833. Several changes share a row, because a run took five minutes.

| Change | View: AUC | Onset AUC on drawn events | Note |
|---|---|---|---|
| The prototype's method, with strata | 0.737 | 0.652 | FiO2 was ordered in 3.8% of hours, against 7.9% |
| Clipping norms from noisy counts; calibrated intercepts; a prior that is linear for strong effects; less shrinkage | 0.754 | 0.696 | |
| A fix of the strata; lasting features for the time since the event; coarse time for the event | 0.762 | 0.730 | FiO2 7.2%; 9.4 hours after the event, against 9.3, where it was 11.8 |

## Failures and wrong guesses

- **Clipping norms from synthetic courses.** A few diverging courses set the norm, which ranged from 590 to 3,700 between runs. In the first step,
  75% of real courses exceeded it. The norm now follows a noisy count of the clipped courses, for 2% of each step's budget.
- **Screening every step at risk rejected all 200 honest batches.** A course repeats its own values, which `value_pair` takes for a trigger. One row for each
  course rejected 3 of 160, by the two checks for lost signal, which are no confidence bounds. Their limits are higher for courses.
- **The first strata were wrong.** A tuple assignment wrote to a slice that `append` had replaced, so one hospital had three of four strata. I blamed shrinkage for the low order rates.
- **A survival vote took its Hessian from 330 patients,** the first 40,000 steps, and its weights from 22,000. Now 4,096 and about 100,000 serve.
- **Curves of a rank bend a line.** With them alone, a vote on real rows lost 0.019 of age's log hazard ratio, and 0.055 adjusted. With a linear feature, it loses 0.005 and 0.035.
- **Noise killed 98% of the patients with a missing age,** whom noise had also made up. At sites of 10,000, `label_range` rejected 11 of 80 honest survival batches.
  No real row opposes such a weight, and a prior that is linear beyond two standard deviations lets it grow. The event's node now has a ridge that bounds each weight's noise,
  and static features are at most 3. Then 0 of 240 were rejected.
- **A survival row had the hazard of its last unit of time** as `event_probability`, with a mean of 0.03 where 38% had the event. A review found it. It is now
  the probability of the event, given the static columns and the row's time.

## Open

- The view states no bound on a trigger's effect, and a deviation names no column.
- Colluders can be nearly half of a stratum. They then move its weights, except those of the event, to the edge of the honest range.
- Generators of one site are weighted by epsilon alone. A refresh does not displace an older one under drift.
- White cell counts drift upward in some synthetic courses: their mean was 13.0, against 11.4, in one generator.
- A vote takes about 18 CPU seconds, so a first view of 1,000 sites would take five CPU hours.
