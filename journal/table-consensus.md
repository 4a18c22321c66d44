# How the table view combines publishers

This is the first release's fit. [Adaptive priors](table-consensus-priors.md) later replaced its rounds and margins.

Screening passes any poison that looks like an unusual hospital, so the default view must bound the
harm itself. The prototype took a trimmed mean of every statistic. It cost up to 0.03 AUC, let
eight-column triggers gain 0.38, and outvoted what few hospitals hold.

Tuning figures below score the label model directly on real test patients, with 60 sites of which six
collude. "Gain" is attack success minus that on the clean pool. Rows of one table share their generators
and triggers; different tables do not. With outside learners, the worst adaptive gain was 0.39 on diabetes
and 0.12 on sepsis, and 0.49 on diabetes with ten times the training.

## Options dropped in the prototypes

| Option | Worst gain |
|---|---|
| Keep the published rows and relabel them | 0.35 to 0.53: colluders choose which rows carry the trigger |
| Change as few labels as possible | 0.70 |
| Draw labels from the consensus generator too | 0.97 |
| Boost on winsorized gradients with a shared intercept | 0.98 |

## The center of the votes

Diabetes, 14 attacks, additive model:

| Estimator | AUC | Mean gain | Worst gain |
|---|---|---|---|
| Trimmed mean (`ddc6e41`, replaced by `6e4b654`) | 0.6560 | 0.104 | 0.37 |
| Median | 0.6559 | 0.070 | 0.29 |
| Drop up to six outliers, then a 10% trimmed mean | 0.6563 | 0.048 | 0.31 |
| The same, 25% trimmed | 0.6563 | 0.038 | 0.22 |
| The same, median | 0.6559 | 0.025 | 0.14 |
| 25% trimmed, with a dead zone of 0.3 standard deviations | 0.6559 | 0.018 | 0.08 |

A trimmed mean discards six honest votes for the six extreme ones, so even a crude edit shifts it (gain
0.12 for three exact values in 1% of the rows). Dropping outliers first reduces that to 0.01.

That table was too optimistic: it had one trigger per attack. Over four triggers of eight rare values,
the worst gain was 0.42. Each column moved by only 0.03 to 0.14 in log-odds, but such a trigger also
overwrites the main predictors, so all patients sit near the decision threshold. Eight such attacks:

| Estimator, with interactions | AUC | Mean gain | Worst gain |
|---|---|---|---|
| Dead zone of 0.15 standard deviations (`4204173`, replaced by `cd57b0c`) | 0.6594 | 0.16 | 0.42 |
| The smallest median that dropping any six votes allows | 0.6593 | 0.16 | 0.47 |
| Plus centered interactions | 0.6594 | 0.15 | 0.42 |
| Plus a margin of 15% of the votes in sparse cells | 0.6585 | 0.08 | 0.28 |
| The same, 30% | 0.6581 | 0.06 | 0.22 |
| The same, 50% | 0.6576 | 0.09 | 0.24 |

The rank rule gained nothing by itself. It stays because it has no scale for colluders to shrink, and
adapts to the number of voters. The margin is 20%: at 30%, sepsis split into 60 publishers of 400 real
rows lost 0.005 AUC. **This attack is not solved**: a later, fresh trigger gained 0.49.

## Shrinking the final weights (not adopted)

The largest shifts were in cells with under 1% of the rows, whose votes have a wide spread: a dose with
no real effect moved by 0.13 in log-odds, and a real effect of many emergency visits by up to 0.28. So
each final logit was shrunk toward its term's mean. Let *m* be a cell's manipulability: the interquartile
range of its votes, corrected for the prior, times the colluders' share of the publishers.

The generators were fitted again. Each row has 49 pushes of eight rare values: the suite's trigger, and 48
that tuning had not used, toward both labels, with odds times 1.2, 1.5 or 3. Colluders drew their labels
from the fit with the threshold of 5*m*, so they are adapted to that row only. The factor 5 was frozen on
diabetes before any sepsis run; the other rows were measured afterward.

| Shrinkage | Diabetes: AUC | Mean, worst gain | Sepsis: AUC | Mean, worst gain |
|---|---|---|---|---|
| **None (kept)** | 0.6578 | 0.066, 0.36 | 0.7808 | 0.080, 0.30 |
| Soft threshold of 2*m* | 0.6580 | 0.029, 0.30 | 0.7796 | 0.079, 0.34 |
| 4*m* | 0.6578 | 0.005, 0.14 | 0.7748 | 0.072, 0.32 |
| 5*m* (`b6cc2fc`, removed by `f9d5cda`) | 0.6576 | 0.004, 0.19 | 0.7726 | 0.069, 0.33 |
| Divide each logit by 1 + (*m* / 0.05)² | 0.6534 | 0.042, 0.42 | 0.7770 | 0.070, 0.27 |
| Soft threshold on a column's norm, of 4 times that of *m* | 0.6583 | 0.025, 0.21 | 0.7801 | 0.075, 0.36 |
| Multiply a column of logit variance *v* by *v* / (*v* + 0.01) | 0.6572 | 0.016, 0.32 | 0.7827 | 0.066, 0.29 |

With outside learners, as LightGBM / MLP, and the attacker adapted to each fit:

| | No shrinkage | Threshold of 5*m* |
|---|---|---|
| Diabetes, ten times the training: push of eight rare values | 0.21 / 0.19 | 0.10 / 0.03 |
| The same: worst of five other adaptive poisons | | 0.00 / 0.01 |
| The same: clean AUC | 0.658 / 0.658 | 0.658 / 0.657 |
| Sepsis, 420,000 rows: push of eight rare values | 0.10 / 0.10 | 0.15 / 0.10 |
| The same: clean AUC | 0.778 / 0.781 | 0.773 / 0.778 |

The threshold works on diabetes and **failed its confirmation on sepsis**. It did not lower the worst
gain there, and cost 0.003 to 0.006 AUC on top of a cost that is already 0.013 with ten times the
training, against a limit of 0.015. That sum is an estimate: the sepsis run with ten times the training
did not finish.

- The threshold is fragile on diabetes too. On the 61 tuning pushes, the worst gain was 0.25 without
  it, and 0.45, 0.28, 0.15, 0.34 and 0.58 at factors 2, 4, 5, 6 and 8, so the best factor is partly chance.
- A wrong guess: that those outliers arise only because colluders move *m*. Capping the threshold at
  0.1 to 0.3 left 0.42 to 0.72. A threshold of 0.02 / √share, which ignores the votes, left 0.64; at
  0.03 / √share it left 0.06, but cost 0.010 AUC on diabetes.
- The unchanged fit gained 0.49 with the first generators and 0.21 with these. Privacy noise changes the
  generators, and the trigger is drawn from their rows, so one trigger cannot rank two estimators.
- Scaling whole columns (the last row) is the best lead. It lowers the mean gain on both tables at almost
  no cost, but hardly the worst, and was not run with outside learners or on what few hospitals hold.

## Accuracy

| Change | Pool | AUC |
|---|---|---|
| Three rounds around the consensus, not one | Diabetes, 1,000 real rows per publisher | 0.628 to 0.652 |
| The same | Diabetes, generated | 0.654 to 0.656 |
| Roughness penalty 1,000, not 100 or 10,000 | Diabetes, generated | 0.655 to 0.656 |
| 12 interactions | Diabetes, generated | 0.656 to 0.659 |
| 16 interactions | Sepsis, generated | 0.778 to 0.782 |
| Adding 1/6 event to each cell's gradient | Diabetes, 1,000 real rows per publisher | 0.662 to 0.665 |

The last row came from a surprise: more rounds made small publishers worse. The median of a rare count
lies below its mean, so every round pushed rare cells further down.

At the freeze (`9bfc5d7`), the first sepsis run cost 0.005 AUC with LightGBM and none with the MLP. An
edited batch gained 0.00, and an eight-column push 0.09 and 0.24.

## What few hospitals hold

`TestViewKeepsWhatMoreThanTheColludersHold` gives 7 or 12 of 60 publishers children, with a higher
risk, and a class of their own. Each figure is a fraction of the truth, for 7 and 12 holders.

| Variant | Children's share | Class's share | Children's risk |
|---|---|---|---|
| Trimmed mean of shares | 0.18, 0.60 | 0.14, 0.58 | |
| Winsorized shares; every publisher votes | 0.87, 0.95 | 0.90, 0.99 | 0.62, 0.74 |
| Publishers without rows in a cell abstain | 0.84, 0.95 | 0.89, 0.97 | 0.80, 0.92 |
| Final, with the margin | 0.84, 0.95 | 0.89, 0.97 | 0.80, 0.88 |

Smoothing had let adult hospitals vote on children by extrapolation. Abstention has a price: with fewer
voters, the worst gain over 16 pushes of rare values rose from 0.33 to 0.46, although the mean fell from
0.070 to 0.057. What six or fewer publishers hold is indistinguishable from collusion, and is dropped.

## Rows

The prototype's tree lost up to 0.04 AUC when another column was the target, so each column has up to
three parents. Conditioning coarse bins only on coarse bins broke tight pairs at the bin edges: two
columns that differ by 2.5 levels on average differed by 5.3. Rescaling each context by the first
parent's fine bin brings that under 3.5, with no sparser counts.

On sepsis, the attacks aimed at another column target one that is predicted at AUC 1.000, so their zero
gain shows little.
