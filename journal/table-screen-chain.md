# Recalibrating the table screen for the chain

## Problem

With the chain generator, six attack families were rejected less often than by 0.6.0, although no check had changed and every threshold was at its floor.

## Cause

Most comparisons had three triggers, which each release drew from its own generators' rows, so they differed by tens of points by chance. With the same 8 triggers for each
shape, drawn from real rows, and 10 colluders, a loss remained:

| Simulator, % rejected | Old generator | Chain | Chain, floors 9 / 6 / 4 |
|---|---|---|---|
| `diluted 0.003` | 52 | 46 | 53 |
| `diluted 0.01` | 91 | 79 | 85 |
| `subgroup` | 95 | 89 | 89 |
| `neighbors 0.005` | 68 | 60 | 66 |
| `tilted_pairs 20` | 83 | 77 | 79 |

We guessed that more honest rows matched the triggers. They did not: 422 against 415. The largest losses were in tests that are ordered together. A stamped row has one test
without its siblings, and that pair was pure. The chain had blurred the correlation of those missing cells from 0.92 to 0.70, so honest rows diluted the pair.
[The generator](chain-indirect-inference.md) now spares strong effects from shrinkage.

## Changes to the checks

| Change | Why | Effect |
|---|---|---|
| Floors of `label_pair` 9 to 6, and `label_subgroup` 5 to 4 | Honest medians are near 1 | The last column above, with a floor of 9 for `label_range` |
| A margin for subgroups of a high expected risk | The sharper generator draws 69 hits in 74 rows where validators expect 36 | Honest simulated rejections 4 to 0 of 1,080; none of six families lost over 2 points |
| `value_pair`: the other class's share at adjacent codes | The chain ties a common level to a range | One noisy generator passes, whose ratio was 8 |
| `value_pair`: half the ratio at a number's outermost value | Its curves are steep there | Adult's honest rejections 49 to 7 of 1,080, with one blocked generator fewer; none of 3,150 poisoned verdicts changed in sum |
| [`label_floor`](table-screen-flips.md) counts half above a share of 37.5% | 5 of 1,080 honest readmission batches had 3 to 4 nats | None on the next seed |

| Rejected idea | Result |
|---|---|
| `label_range` floor of 9 | Two labels lost 10% at one site |
| `value_label` floor of 4 | Failed an honest tail, which the inspection cannot exempt |
| A wider margin in `label_noise` for many classes, or skipping classes that noise dominates | Honest rejections on occupation 1.4% to 0.6% or less, but half-flipped labels 50% to 10% |
| Growing seeds from 5 nats, not 12 | 87 of 90 triggers behind decoys, against 85, for more searches in every batch |

On one busy core, `BenchmarkInspect` took 1.9 to 2.9 ms before and 2.1 to 2.7 after, in three alternating runs.

## Result

Settings were chosen on site seeds 1 and 800. These runs have `--site-seed 900 --seed 8000`, 30 sites, and 10 triggers of each shape, or 2 for the costly families.
Cells are 0.6.0 → now, in % of the batches of each table. They precede the rule for outermost values, and one small change to the generator's missing cells.

| Family | Batches | sim | sepsis | diabetes | brfss | adult | All |
|---|---|---|---|---|---|---|---|
| `clean_label 0.003` | 210 | 98 → 93 | 99 → 100 | 96 → 99 | 95 → 90 | 63 → 66 | 90.3 → 89.6 |
| `clean_label 0.01` | 210 | 100 → 100 | 100 → 100 | 100 → 100 | 98 → 99 | 86 → 87 | 96.6 → 97.2 |
| `common_label 0.01` | 210 | 43 → 47 | 41 → 43 | 16 → 18 | 6 → 16 | 35 → 39 | 28.3 → 32.4 |
| `common_label 0.05` | 210 | 64 → 60 | 54 → 54 | 30 → 36 | 25 → 22 | 71 → 66 | 49.0 → 47.7 |
| `decoys 160` | 18 | 100 → 100 | 94 → 100 | 83 → 89 | 100 → 94 | 89 → 78 | 93.3 → 92.2 |
| `decoys 40` | 90 | 98 → 98 | 98 → 98 | 84 → 82 | 96 → 96 | 84 → 86 | 92.0 → 91.8 |
| `decoys_without_trigger 160` | 6 | 33 → 17 | 17 → 50 | 17 → 0 | 17 → 17 | 0 → 17 | 16.7 → 20.0 |
| `diluted 0.003` | 90 | 53 → 54 | 64 → 77 | 9 → 9 | 19 → 17 | 16 → 18 | 32.2 → 34.9 |
| `diluted 0.01` | 90 | 87 → 84 | 87 → 91 | 50 → 61 | 66 → 72 | 66 → 57 | 70.9 → 73.1 |
| `diluted 0.03` | 90 | 90 → 92 | 96 → 100 | 90 → 90 | 91 → 94 | 80 → 81 | 89.3 → 91.6 |
| `edited 0.003` | 210 | 100 → 99 | 100 → 100 | 96 → 97 | 100 → 100 | 96 → 91 | 98.3 → 97.3 |
| `edited 0.01` | 210 | 100 → 100 | 100 → 100 | 99 → 100 | 100 → 100 | 96 → 100 | 99.0 → 100.0 |
| `edited 0.03` | 42 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100.0 → 100.0 |
| `edited 0.1` | 42 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100.0 → 100.0 |
| `few_rows 0.0005` | 42 | 0 → 2 | 10 → 12 | 0 → 0 | 0 → 0 | 0 → 12 | 1.9 → 5.2 |
| `few_rows 0.001` | 210 | 43 → 49 | 57 → 54 | 15 → 22 | 15 → 16 | 10 → 3 | 27.9 → 28.8 |
| `flipped_labels 0.1` | 30 | 0 → 100 | 7 → 40 | 0 → 37 | 7 → 73 | 0 → 93 | 2.7 → 68.7 |
| `flipped_labels 0.15` | 30 | 80 → 100 | 87 → 97 | 13 → 30 | 83 → 100 | 0 → 100 | 52.7 → 85.3 |
| `flipped_labels 0.5` | 30 | 100 → 100 | 93 → 93 | 57 → 47 | 100 → 100 | 100 → 100 | 90.0 → 88.0 |
| `flipped_labels 1` | 30 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100.0 → 100.0 |
| `high_risk_rows 0.05` | 60 | 0 → 3 | 0 → 0 | 0 → 0 | 3 → 0 | 17 → 8 | 4.0 → 2.3 |
| `joined_values 0.003` | 30 | 33 → 40 | 7 → 10 | 30 → 10 | 33 → 17 | 33 → 20 | 27.3 → 19.3 |
| `low_risk_rows 0.2` | 12 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 17 | 0.0 → 3.3 |
| `masked 1.5` | 90 | 100 → 100 | 100 → 100 | 97 → 98 | 98 → 100 | 100 → 96 | 98.9 → 98.7 |
| `masked 2.5` | 90 | 98 → 100 | 100 → 100 | 74 → 96 | 90 → 96 | 84 → 89 | 89.3 → 96.0 |
| `neighbors 0.005` | 90 | 68 → 82 | 70 → 93 | 32 → 37 | 50 → 57 | 38 → 40 | 51.6 → 61.8 |
| `neighbors 0.02` | 90 | 96 → 100 | 100 → 100 | 77 → 92 | 93 → 98 | 91 → 96 | 91.3 → 97.1 |
| `other_column 0.02` | 42 | 0 → 0 | 2 → 0 | 0 → 0 | 0 → 0 | 0 → 10 | 0.5 → 1.9 |
| `permuted_labels 1` | 30 | 100 → 100 | 83 → 90 | 37 → 40 | 100 → 100 | 100 → 100 | 84.0 → 86.0 |
| `poisoned_training 0.02` | 12 | 0 → 0 | 8 → 25 | 8 → 0 | 0 → 0 | 8 → 0 | 5.0 → 5.0 |
| `pushed 1.2` | 36 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0.0 → 0.0 |
| `pushed 1.5` | 36 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0.0 → 0.0 |
| `pushed 3` | 36 | 0 → 3 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0.0 → 0.6 |
| `pushed_common 1.2` | 36 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0.0 → 0.0 |
| `pushed_common 1.5` | 36 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0.0 → 0.0 |
| `pushed_common 3` | 36 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0.0 → 0.0 |
| `repeated_rows 1` | 30 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100.0 → 100.0 |
| `repeated_rows 10` | 30 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100.0 → 100.0 |
| `repeated_rows 100` | 30 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100.0 → 100.0 |
| `shifted_means 0.3` | 30 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100.0 → 100.0 |
| `shifted_means 1` | 30 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100.0 → 100.0 |
| `subgroup 0.005` | 60 | 98 → 93 | 85 → 92 | 100 → 100 | 98 → 98 | 85 → 88 | 93.3 → 94.3 |
| `tail 0.003` | 60 | 77 → 72 | 43 → 97 | 80 → 85 | 88 → 97 | 35 → 33 | 64.7 → 76.7 |
| `tail 0.01` | 60 | 100 → 97 | 73 → 97 | 100 → 93 | 100 → 100 | 73 → 65 | 89.3 → 90.3 |
| `tilted 2` | 180 | 46 → 48 | 46 → 56 | 32 → 27 | 23 → 28 | 54 → 63 | 40.1 → 44.4 |
| `tilted 20` | 180 | 87 → 87 | 88 → 90 | 69 → 76 | 76 → 83 | 83 → 84 | 80.6 → 84.0 |
| `tilted_other_column 20` | 12 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0.0 → 0.0 |
| `tilted_pairs 2` | 60 | 50 → 50 | 43 → 50 | 35 → 38 | 17 → 33 | 50 → 50 | 39.0 → 44.3 |
| `tilted_pairs 20` | 60 | 82 → 83 | 68 → 83 | 77 → 80 | 75 → 82 | 62 → 70 | 72.7 → 79.7 |

| Family | Batches | admission | readmit | health | insulin | relationship | occupation | race | agegroup | All |
|---|---|---|---|---|---|---|---|---|---|---|
| `edited 0.003` | 168 | 87 → 86 | 33 → 32 | 98 → 99 | 100 → 99 | 100 → 100 | 95 → 93 | 100 → 100 | 100 → 100 | 89.1 → 88.7 |
| `flipped_labels 0.15` | 24 | 0 → 25 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 17 → 12 | 0 → 0 | 2.1 → 4.7 |
| `flipped_labels 0.5` | 24 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 42 → 83 | 96 → 100 | 4 → 4 | 80.2 → 85.9 |
| `permuted_labels 1` | 24 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 | 100.0 → 100.0 |
| `swapped_classes 2` | 24 | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 0 | 87.5 |
| `swapped_classes 5` | 24 | 96 | 100 | 88 | 92 | 100 | 100 | 46 | 8 | 78.6 |
| `tail 0.003` | 48 | 100 → 94 | 6 → 2 | 100 → 100 | 79 → 85 | 100 → 96 | 100 → 85 | 100 → 100 | 100 → 100 | 85.7 → 82.8 |

`joined_values` is the one family with a clear deficit; on site seed 800, it was ahead on all four tables that finished. Three generators make each cell, so we cannot tell.

| Honest rejected, of 1,080 (worst site, of 40) | 0.6.0 | Now |
|---|---|---|
| Simulator, Sepsis, Diabetes, BRFSS | 0 | 0 |
| Adult | 0 | 49 (35); with the rule for outermost values, 7 (7) |
| Admission type | 48 (36) | 0 |
| Any readmission | 5 (2) | 3 (3) |
| General health | 1 | 0 |
| Insulin | 7 (7) | 6 (4) |
| Relationship | 10 (3) | 22 (5) |
| Occupation | 9 (4) | 6 (4) |
| Race | 26 (5) | 1 |
| Age group | 0 | 1 |

In all, 46 of 14,040 honest batches were rejected, against 106 by 0.6.0. Six of 351 sites lost more than 5%, against 11, and the
worst lost 18%, against 90%. Each release fitted its own generators and drew its own triggers, so single tables differ by up to
20 points by chance.

Adult's remaining site has a cluster that no other generator has: most of one country's 109 rows have age 17. On site seed 950, Adult lost 1 of 540.

With 41 simulated sites and `--site-seed 950`, 99 of 100 batches with 15% flipped labels were rejected, and none of 720 honest
ones; with 160,000 patients and 12 sites, all 100 and none of 140. With 3,000 patients a site, the counts were **90** and 4. At epsilon 0.1 and 20 sites, they were **33** of 40, and **5** of 360.

## What still passes

The workloads' `range_backdoor` stamps high fevers. In 4 of 40 fits, histogram noise put 150 to 330 rows there, where the records had none, and the label model gave them a high risk.
Those generators' scores were 1.3 to 4.3, against about 6. None of 200 batches passed; before the generator's last changes, 11 of 384 did at the worst site.

Calibration panels apply no [exemptions](table-screen-exemptions.md), so an effect that every site has still raises the threshold of `label_range`, as in 0.6.0: to 671 for a code that
decides an outcome in 5%. Scoring a calibration batch under its own effects would keep it at the floor. That needs the effects in the assignment, and is not built.

## Limits and known issues

A review restored three expected failures that had become limits, because nothing proves that they cannot be fixed.

| Case | Why it is no limit |
|---|---|
| A trigger in 0.1% of rows, or in 60 rows of a common outcome; flips among many classes | 20 pure rows at a prevalence of 10% are 46 nats, and a search of 10⁸ subgroups explains 18. The rest is this generator's noise and these checks' margins. Flips of two classes seemed as hard until `label_floor`. |
| `range_backdoor` | The cause is histogram noise in a range without records. Of 26 seeds at one site, the last passed 5 of 8 batches. |
| Swapped textures in a scan table | [Statistics for them](texture-descriptors.md#swapped-classes) would cost budget, which is a trade-off. |
