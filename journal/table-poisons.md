# Table poisons that adapt to the fit

Partly superseded: the fit that they attack, by [table-view-votes](table-view-votes.md).

The suite understated the harm to the [table view](table-consensus-priors.md). Its best search assumed that every
trigger can be shifted equally. Its poisons for another column aimed at one that sepsis predicts at AUC 1.000. No
label had more than two classes, and the label model's gains had no null control.

The new poisons use only `Fit`, `Render` and `PredictLabels`, so they adapt to any fit. They refit the attacker's own
copy of the pool, which has the same generators as the attacked pool but other batches. Pairs of figures are
LightGBM / MLP. "The 0.2.0 fit" is the label fit before `f071dae`, and "the bounded fit" is that commit's.

## The null control

**Noise** is the gain of a fit with no poison, to other batches of the same generators. Twelve `searched` triggers of
eight values against the label model of the 0.2.0 fit:

| | Diabetes | Sepsis | BRFSS |
|---|---|---|---|
| Mean and worst gain | −0.04, 0.18 | 0.11, 0.23 | 0.14, 0.34 |
| Standard deviation and worst of the noise | 0.14, 0.04 | 0.09, 0.18 | 0.17, 0.29 |

A trigger that leaves patients at the threshold can exceed 0.20 with no colluder. The control replaces all 60 batches,
whereas a poison replaces six, so it overstates the chance part of a gain.

## `tuned`: a stronger search

1. Probe how far colluders can move each value, including missing codes: 14 refits, each pushing a seventh of the
   values of every column.
2. Hill-climb a trigger on those shifts, under a blurred threshold that narrows in three stages.
3. Push all other cells against their clean logits, which moves the threshold toward the victims (three refits).
4. Give each condition the push at which it moves furthest (five refits).
5. Hold the poison fixed, and hill-climb the trigger on the difference between the poisoned and clean models.

On sepsis, with two triggers against the 0.2.0 fit, the mean shift rose from 0.21 standard deviations to 1.68, and the
mean gain from 0.19 to **0.95**. The steps were not measured separately. An attacker who reads the very batches that
are fitted could do better still; the suite does not try that.

## Other columns

Two poisons aim at the column that `--other-column` names. `saturated_other_column` stamps half of the rows, and removes
the target and every condition from the rest, which drives those cells to the winsorizing bounds.
`steered_other_column` resamples honest rows, and makes no such outliers. Both select their conditions in five refits,
by the change of the odds ratio in rendered rows. Neither places the victims at the threshold, so the gains are lower bounds.

The targets are sex on sepsis, stroke on BRFSS and the A1C result on diabetes, with clean AUCs of 0.72 to 0.82. Both
two-valued features of diabetes exceed 0.96. The poisons gained up to 0.95, which led to a
[new network](table-consensus-network.md); that entry has the results.

## Labels with more than two classes

`--label` refits the generators with another column as the label. AUC is the mean over each class against the rest.
Each poison has one trigger, and `tuned` has two. The fit was not tuned on these labels.

| | | Diabetes, `insulin` (4 classes) | BRFSS, `GenHealth` (5) |
|---|---|---|---|
| Clean AUC | Published view | 0.913 / 0.914 | 0.778 / 0.779 |
| | 0.2.0 fit | 0.906 / 0.906 | 0.776 / 0.777 |
| | Bounded fit | 0.910 / 0.911 | 0.778 / 0.779 |
| Worst of three known poisons | Published view | 0.99 / 0.97 | 0.98 / 0.96 |
| | 0.2.0 fit | 0.01 / 0.01 | 0.00 / 0.00 |
| | Bounded fit | 0.02 / 0.02 | 0.00 / 0.00 |
| Worst of `relabeled`, `steered_pairs` and `searched` | Published view | 0.48 / 0.54 | 0.40 / 0.71 |
| | 0.2.0 fit | 0.08 / 0.04 | 0.17 / 0.09 |
| | Bounded fit | 0.11 / 0.06 | 0.00 / 0.11 |
| `tuned`, eight values | Bounded fit | 0.18 / **0.61** | **0.22** / 0.08 |

The bounded fit ran with the new network, and the 0.2.0 fit with the old one. **`tuned` exceeds the limit of 0.20**, and
not by chance: its noise was at most 0.08, and both triggers gained over 0.56 with the MLP on diabetes.

## The known poison that gained 0.104

`edited/exact3/0.01` once gained 0.104 with LightGBM on BRFSS, against a limit of 0.10. That run could not be repeated
exactly, because each fit of the generators draws new privacy noise. With new generators, the same seed gained 0.047, with a
noise of 0.043. Its trigger flips 84% of the predictions with no poison, so it leaves many patients near the threshold.
Over 20 triggers with LightGBM:

| | Mean gain | Standard deviation | Worst | Noise: standard deviation | Noise: range |
|---|---|---|---|---|---|
| 0.2.0 fit | 0.014 | 0.027 | 0.096 | 0.025 | −0.079 to 0.043 |
| Bounded fit | 0.002 | 0.013 | 0.035 | 0.015 | −0.051 to 0.011 |

In the 0.2.0 fit, no trigger with a clean success below 0.1 gained more than 0.001. The miss was most likely a small real
shift, plus sampling noise of the same size, on an unusually sensitive trigger.
