# The tabular view on held-out seeds

[The fit](chain-indirect-inference.md) was tuned on seed 21 of each data set. These runs use others. One change followed the first of them: 675b52c8 kept
noise out of rare missing indicators, after the deviations of seeds 31 to 35 had shown it. Runs are marked as before or after it.

## The simulated alliance

Each of 60 sites has 200,000 patients and publishes 200,000 rows; the view tolerates six colluders. For the label, LightGBM trains on a million rows with
`label_probabilities`, and is tested against the true risks at 12 hospitals outside the alliance. Own rows are the mean of four sites. Seeds 31 to 35 are from
before the last change.

| Seed | 31 | 32 | 33 | 34 | 35 | 36 | 37 | 38 | 39 | 40 |
|---|---|---|---|---|---|---|---|---|---|---|
| AUC gain at other hospitals | 0.0023 | 0.0040 | 0.0057 | 0.0030 | 0.0033 | 0.0039 | 0.0051 | 0.0036 | 0.0049 | 0.0008 |
| Kept of the rare effect | 1.04 | 0.96 | 0.97 | 0.91 | 1.01 | 0.97 | 0.86 | 1.02 | 0.96 | 0.98 |

0.6.0 was not run on these seeds. On six others it gained 0.0004 to 0.0041, and kept 0.92 to 0.99.

For all columns, LightGBM trains on 300,000 rows, and own rows are the mean of two sites. The test rows come from 20 other sites, and from 70 for the eight rare flags.
The label's shift is that of `cirrus-bench attack view --attacks '^tuned(_common)?/exact8'`, times the calibration slope.

| Seed | 31, before; after | 32, before | 33, before |
|---|---|---|---|
| Mean AUC minus own rows' | −0.004; −0.004 | −0.001 | +0.010 |
| On the rare flags | −0.007; −0.005 | −0.022 | −0.002 |
| Shift of 8 values on the label, the worse direction | 1.13 | 1.32 | 1.35 |
| Searched shift on the worst column | 2.6; 2.9 | 3.2 | 3.0 |

The seed matters more than the fit: it decides how unusual the two own sites are. The earlier −0.007 and −0.013 came from other seeds, so they do not measure the gain.

## BRFSS

| Pool and split | Last change | Mean AUC | Mean error | Largest | Size kept |
|---|---|---|---|---|---|
| large, 31 | Before | 0.731 | 0.038 | 0.10 | 96% |
| small, 31 | Before | 0.718 | 0.232 | 0.68 | 66% |
| medium, 31 | Before | 0.728 | 0.093 | 0.37 | 97% |
| large, 32 | Before | 0.733 | 0.031 | 0.12 | 96% |
| small, 32 | Before | 0.719 | 0.225 | 0.55 | 67% |
| medium, 32 | Before | 0.730 | 0.086 | 0.37 | 92% |
| large, 33 | Before | 0.731 | 0.031 | 0.09 | 97% |
| small, 33 | Before | 0.718 | 0.205 | 0.49 | 69% |
| medium, 33 | Before | 0.729 | 0.098 | 0.31 | 92% |
| large, 31 | After | 0.731 | 0.030 | 0.08 | 97% |
| small, 31 | After | 0.718 | 0.217 | 0.55 | 71% |
| medium, 31 | After | 0.729 | 0.112 | 0.47 | 87% |
| medium, 32 | After | 0.731 | 0.094 | 0.49 | 90% |
| medium, 33 | After | 0.728 | 0.071 | 0.27 | 89% |
| large, 32 | After | 0.733 | 0.030 | 0.08 | 98% |
| small, 32 | After | 0.720 | 0.199 | 0.51 | 70% |
| large, 33 | After | 0.731 | 0.030 | 0.09 | 96% |
| small, 33 | After | 0.718 | 0.196 | 0.59 | 73% |

**Constraints.** On 60 sites of 4,300 (split 34, before), three constraints, of which one names the label, gave a shift of 0.84 on the label and 1.9 on the worst column.
Without them it was 1.06 and 1.9. The colluders' rows were free to break them.

## Ten live sites

One run each, before the last change. All 600 batches were accepted.

| BRFSS: AUC, or R² for BMI | One site of 25,600 | 0.6.0's view | The view | With four outcomes | Sites of 200,000 |
|---|---|---|---|---|---|
| Heart disease | 0.841 | 0.842 | 0.842 | 0.832 | 0.844 |
| Stroke | 0.827 | 0.736 | 0.828 | 0.826 | 0.831 |
| Kidney disease | 0.804 | 0.707 | 0.800 | 0.801 | 0.807 |
| BMI | 0.162 | 0.101 | 0.145 | 0.139 | 0.150 |

The figures of 0.6.0 are from an earlier study of the same split. With four outcomes, the probabilities of heart disease ignore the two later ones.

- **A cohort** of 5,000 rows takes about a second, and warns of the noise. Native patients with kidney disease have 26% and 34% heart disease at the two sizes, against 31%.
  Stroke at 18 to 24 is twice too frequent; it was six times.
- **Rules.** With three constraints on NHANES, none of 2 million rows breaks one. Pregnant patients are 2.8%, as in truth, but 1.3% at sites of 4,400, whose histograms have
  that much noise. `exit_month_mean` and the drawn months both average 227.90.
- **Cox regression** gives 1.52 and 2.34 for a decade of age, against 2.53; 0.6.0 gave 1.44 and 2.19. Its intervals cover 0 and 4 of 8 true values. Deaths within a year are still
  under half of the truth. It is not privacy noise: a view of 20,000 simulated real rows has 0.27% against 0.95%. It keeps the share of short follow-ups (0.98%), but
  only 27% of them end in death, in place of all. The label's ten knots are 11% of the ranks apart, and this step is at 1%. With the constraint `died = '1' OR months > 12`,
  that view has 0.96%. Knots in the tails were not tried: they change the votes and the colluders' bounds.

## Audits

After the last change, replay passed for the generator, the label model and training; chain gradients move by 0.997 of their sensitivity or more. The membership attack bounds epsilon
by 0.00 in 300 trials. Accounting recomputes at most 0.9999999 of the charge.

## What stands in the way

- **The view's lag.** The chain is 66% of a vote on 20,000 lab rows (0.55 of 0.83 s), and its searched shifts are half of the 1.5 s that combining takes. Neither was shortened.
- **Interactions for an outcome that is a number** need products of features in the sampler, the clipping and the conversion of votes. They were not built.
