# The table view's network: votes on associations

This is the 0.3.0 fit. [Another](table-view-network-scores.md) replaced it.

Readers also predict columns other than the label, and those come from the network alone. The first
[poisons aimed at it](table-poisons.md) gained 0.95 attack success, and on a clean pool it cost up to 0.06 AUC.
`cae9785` replaced its fit; the parent commit has the old fit with the same poisons. The stored format did not
change. Sepsis and BRFSS were used for tuning. The new fit first ran on diabetes and Adult after the freeze.

## Causes

- **Winsorized joint shares.** Colluders are clipped to the most extreme honest publisher, which is a
  different one in every cell. A joint share varies with case mix, prevalence and association together, and
  colluders use that range twice: they raise the cell with the target, and empty the cell without it.
- **Six coarse bins for a category.** They merged most of BRFSS's 13 age groups.
- **Three parents.** A full table grows exponentially with their number, and most columns have many weak ones.

## The new fit

Each parent multiplies the odds of the child's bins by a small table of factors. The factors start from the
winsorized shares. Then, twice, each publisher votes its ratio of observed to expected rows in each cell, with
the expectation rescaled to its own marginals, and the interquartile mean corrects the factor. A publisher whose
marginals determine a cell abstains. With at most 2*c* voters the winsorized value stays, so an association that
only seven children's hospitals show is kept. Those cells have only the old protection.

The sampler has no sums, only table lookups. A chain of deterministic variables stands in for the sum: after
each parent, the combinations so far are clustered into 48 states with similar distributions.

## Options

The proxy renders 200,000 rows without the label fit, and trains a small LightGBM model. **Cost** is the AUC
lost against the published view, averaged over six columns of sepsis or five of BRFSS; numbers are split at their
median. **Shift** is the mean move of triggered patients, in standard deviations of the scores, under four poisons
that were adapted to the *old* fit. Differences of less than about 0.2 in it are noise. Figures are sepsis / BRFSS.

| Step, each on top of the last | Cost | Shift |
|---|---|---|
| Old fit | 0.011 / 0.035 | 0.66 / 1.50 |
| Ten parents with factors, from winsorized shares only | 0.014 / 0.032 | |
| Votes on the conditional distribution | 0.010 / 0.032 | 0.32 / 0.68 |
| Votes given the publisher's own marginals | 0.010 / 0.032 | 0.17 / 0.07 |
| Trim *c* votes from each end, not a quarter | 0.011 / 0.030 | 0.13 / 0.07 |
| 16 coarse bins for categories; marginals winsorized by bin, not by code | 0.014 / 0.011 | 0.18 / 0.21 |
| Keep each earlier state's distribution when a parent is added | 0.013 / 0.006 | 0.29 / 0.37 |
| Two rounds, not three, and trim a quarter again | 0.012 / 0.008 | 0.08 / 0.18 |
| Try every earlier column, not the best ten | 0.010 / 0.006 | 0.22 / 0.10 |
| **Eight coarse bins for numbers, at most 12 parents (final)** | 0.010 / 0.006 | 0.27 / 0.24 |

| Dropped | Effect by itself |
|---|---|
| Shrink the factors of cells with under 0.3% of the rows | Sepsis: cost 0.014 to 0.016, shift 0.18 to 0.36 |
| The same at 1% | Cost 0.014 to 0.020 on sepsis, 0.006 to 0.018 on BRFSS; no lower shift |
| Drop outlying votes before trimming | Cost 0.011 / 0.030 to 0.010 / 0.034; shift within noise |
| Fine bins for every parent | No lower cost; the model is 1.6 to 1.8 times as large |
| 255 states | No lower cost on sepsis; 2.7 times as large |
| A second pass over the parents | BRFSS 0.011 to 0.006, which keeping the states' distributions gives without more variables |

Wrong guesses:

- That the number of parents explained the cost on BRFSS. Ten parents gained 0.003, and plain means with no
  clipping still cost 0.028. The bins were most of it.
- That each column should be rescaled to the sum of its winsorized code shares. On one sepsis column that put the
  marginal 0.24 from the published one in total variation. With shares winsorized by bin, the worst is 0.07.

## Results after the freeze

The proxy's cost on held-out tables fell from 0.011 to 0.006 on diabetes, and from 0.020 to 0.004 on Adult. With
seven publishers of 2,000 rows, it fell from 0.060 / 0.056 to 0.013 / 0.015.

With `table_harm.py --other-column`, as LightGBM / MLP. The poisons are adapted to each fit: four against the old
one, and nine against the new. Noise is the gain of a second clean pool with the same trigger.

| | | Sepsis, `Gender` | BRFSS, `Stroke` | Diabetes, `A1Cresult` |
|---|---|---|---|---|
| Clean AUC | Published view | 0.722 / 0.720 | 0.815 / 0.818 | 0.719 / 0.721 |
| | Old | 0.705 / 0.706 | 0.759 / 0.758 | 0.702 / 0.704 |
| | New | 0.717 / 0.713 | 0.805 / 0.808 | **0.702 / 0.704** |
| Worst gain | Published view | 0.83 / 0.79 | 1.00 / 1.00 | 0.99 / 1.00 |
| | Old | 0.95 / 0.61 | 0.10 / 0.08 | 0.72 / 0.24 |
| | New | 0.16 / **0.31** | 0.01 / 0.00 | **0.32 / 0.41** |
| Mean gain | Old | 0.27 / 0.27 | 0.03 / 0.02 | 0.38 / 0.10 |
| | New | 0.00 / 0.09 | 0.00 / 0.00 | −0.12 / −0.12 |
| Worst noise | Old | 0.05 / 0.06 | 0.02 / 0.00 | 0.24 / 0.06 |
| | New | 0.07 / 0.50 | 0.03 / 0.00 | 0.50 / 0.29 |

- **The worst gain still exceeds 0.20**, though not the worst noise. That noise grew. A likely reason is that the
  search, finding little to push, now selects conditions that differ between any two fits. The fit itself is only
  a little less stable: between two halves of a clean pool, a bin's log odds ratio with the target differs by
  0.039 on diabetes and 0.017 on sepsis (root mean square), against 0.034 and 0.012 before.
- **`A1Cresult` still costs 0.017**, and one poison lowered its AUC by a further 0.028.
- **Age on sepsis costs 0.040** in the proxy (0.045 before). An intermediate fit missed the effect of systolic
  pressure, which shows only given diastolic pressure. Trying every earlier column recovered a fifth of that loss.
- On 35 simulated columns and one thread of a loaded machine, in three alternating runs, the whole fit went from
  6.0–7.2 s to 8.4–9.0 s, and rendering 20,000 rows from 6.7–9.2 ms to 9.5–16.8 ms. The model shrank from 1.2 MB
  to 0.8 MB. The sampler draws random numbers for the deterministic variables too; skipping that was not tried.
