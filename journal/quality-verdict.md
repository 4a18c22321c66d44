# Does the pool help, and is a generator usable?

## The problem

`pool evaluate` printed one AUC, with nothing to compare it to. The quality report had no verdict, and for scans its distance
counted only the class shares, so pure noise scored 0.036. Both need a model trained on real rows as the baseline.

## The learner

A weak baseline flatters the pool. AUC on held-out rows of the same site, one run each:

| Training rows | Perceptron | Logistic, with curves and pairs |
|---|---|---|
| BRFSS, 4,300 | 0.823 | 0.834 |
| Diabetes, 4,100; 80,000 | 0.629; 0.672 | 0.632; 0.671 |
| Adult, 39,000 | 0.911 | 0.913 |
| Sepsis, 30,000 | 0.782 | 0.797 |
| Simulated, 160,000, outcome in 7% | 0.766 | 0.780 |
| Simulated, 140,000, outcome in 0.5% | 0.763 | 0.805 |

The perceptron would have credited the pool with up to 0.04, more than any true gain. Tables now use the logistic model.
It is also the view's model class, so the comparison cannot show what a boosted model would learn only from real rows.

Cross-validation tests every row, which a small cohort needs, and keeps the meaning of the existing `auc` field. The interval
is DeLong's, with each patient's rows summed.

The old command opened the records after its last download, but the client's background requests could still run. The client
is now closed first.

## The verdict

Eight sets were fitted at six sizes and budgets each. Each cell is the AUC from synthetic rows / from real rows; for scans,
then the error of the class means over the spread of the real scans. Bold cells get a warning about the signal or the scans.

| Patients, epsilon | BRFSS | Diabetes | MNIST | Pneumonia (up to 5,856) |
|---|---|---|---|---|
| 20,000, 1 | 0.83 / 0.84 | 0.62 / 0.66 | 0.99 / 1.00, 0.09 | 0.98 / 0.98, 0.07 |
| 4,000, 1 | 0.79 / 0.84 | 0.60 / 0.62 | 0.95 / 0.99, 0.48 | 0.97 / 0.98, 0.14 |
| 2,000, 1 | 0.71 / 0.80 | **0.54 / 0.61** | **0.79 / 0.99, 0.89** | 0.97 / 0.98, 0.20 |
| 600, 1 | **0.57 / 0.66** | **0.56 / 0.53** | **0.50 / 0.98** | **0.60 / 0.98, 2.14** |
| 20,000, 0.01 | **0.50 / 0.84** | **0.49 / 0.66** | **0.52 / 1.00, 1.15** | **0.19 / 0.98, 2.33** |

The limits, half of the signal and an error of 0.75, are judgments that separate these cases.

A wrong guess: noise would show as roughness between adjacent pixels. The generator's noise is smooth. Its useless scans
were 0.3 to 1.8 times as rough as real ones, and its good ones 1.0 to 1.9 times, so that check was removed.

The verdict depends on the records without noise. It is printed only on a terminal, and affects neither the exit status nor
`--json`, because those reach logs.
