# Weak correlations between numbers

## The problem

Predicting age ≥ 65 from the other columns, real rows of a simulated alliance give AUC 0.780 and the published rows 0.742
(ten sites, 40,000 rows each). Halving the budget had changed nothing, so the model was the limit. A junction tree of a
million cells holds about 12 three-valued columns in a clique, and age depends weakly on about 20. Every site drops the same
weak pairs, so the loss does not average out: age and pulse had a correlation of −0.10 for a real −0.17.

## Options

| Option | Outcome |
|---|---|
| More cells or selections | Not tried again: [3 million cells gained nothing](table-generator.md#where-it-stops) at epsilon 10 |
| Redraw age from a regression, like the label | Rejected: it fixes the one column that is measured |
| Every pair as a constraint of the joint model | Rejected: exact inference and one-lookup sampling need a low treewidth |
| **Move the sampled rows** | Below |

One scatter matrix of normal scores measures every pair at once, with noise of 0.003 for 200,000 patients and 7% of the
budget. The least mean squared shift that matches it is linear in the row, with symmetric weights. Mapping each shifted score
back by its rank keeps each column's distribution.

| Step, on the tuning seed | Age AUC | Error of the rank correlations |
|---|---|---|
| None | 0.742 | 0.065 |
| NumPy, numbers only | 0.752 | |
| NumPy, with missing flags and common categories as features | 0.756 | |
| Go, clipped at the mean norm, ridge 0.03 + 15 × noise | 0.751 | 0.025 |
| Clipped at 1.4 times the mean squared norm, ridge 0.01 + 10 × noise | 0.755 | 0.021 |

Clipping removes the rows that carry most of a product, and so weakens every gap. With four features, 1.4 still lost a
quarter of a correlation, so the limit is now the mean plus two standard deviations.

The sepsis table's two-way error fell from about 0.061 to 0.056, which repays most of the budget that the label model takes.

## What failed

- **It broke an exact rule.** Adult's years of education follow from the degree. Moving them raised the two-way error of both
  columns from 0.038 to 0.042. A number is now fixed if any other column gives its exact level in half of the rows.
- **The first sampler cost as much as 80% of the network** (e803e84, "Correct a table's weak correlations with one private
  scatter matrix"): 65 lookups a row, then a matrix product. Summing one precomputed cache line for each cell took it from
  5.4 to 2.9 ms, on an overloaded machine. The simulated table has 33 numbers, so its second block of 32 lanes held one;
  leaving up to four rarely measured numbers fixed gave 2.3 ms.

## Where it stops

The remaining 0.025 of AUC is in dependencies that are not linear in the scores, and between categories. The transport is
skipped with class priorities, whose weights it does not share, and for a label that the network keeps, which it would blur.
