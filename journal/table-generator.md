# The table generator

Partly superseded: its label, by [site-label-model](site-label-model.md).

## The problem

The generator must beat AIM at epsilon 1, fit 2 million rows in a minute, and fit a small noisy dataset in a fraction of a second, because load tests train thousands.

The prototype had settled the family: select, measure and fit over nested bins. Its figures for the two-way error on Adult and sepsis were 0.0275 and 0.064; with a direct Bayesian network, 0.042 and 0.082; with almost no ridge, 0.039 and 0.095; with one 32-bin stage, 0.029 and 0.083; in one round, 0.030 and 0.075.

Those figures use stratified sampling. Batches must be independent draws, which adds error: resampling the real rows alone gives 0.013 on Adult and 0.021 on sepsis. On our first Adult split, the prototype's large profile scores 0.0275 and AUC 0.909 stratified, but 0.030 and 0.907 with independent rows (two fits each).

## What was tried

Tuning used the first split of Adult (A), sepsis (S) and diabetes (D). Single comparisons have 4 to 14 fits. Effects marked † are regression coefficients over 90 to 340 fits with random settings, which proved much cheaper than changing one setting at a time. One fit's standard deviation is about 0.0007 (A) for the error, and 0.0015 (A) and 0.01 (S) for the AUC.

| Kept | Own effect |
|---|---|
| [Round values on the grid](schema-grid.md) | S 0.077 → 0.060 |
| Cauchy prior on the curvature of each log density | S 0.085 → 0.077; A and D unchanged |
| Bins placed more by position than by quantile | S −0.0013†, D −0.0005† |
| 30% of the budget on histograms, not 20% (25% is used) | S −0.0030† |
| Budget in proportion to cells^(2/3) within a round | A 0.0292 → 0.0287 |
| Lower selection penalty for nearly empty cells | A 0.0287 → 0.0285, within noise |
| Posterior medians for rare categories | A −0.0002† |
| 300 final iterations, not 100 | A −0.0003† |
| Cap of 400,000 cells, not 100,000 | D −0.0011†, for 1.6 s |
| Label marginals at a resolution set by the minority count | S AUC 0.764 with 8 bins and 0.749 with 24 |
| Priority for a rare class among a patient's rows | Hourly sepsis AUC 0.603 → 0.749 |
| Prior that shares a dependency between classes | No measurable effect. Kept because a plain ridge gives a rare class no dependency at all. |

| Dropped | Result | Commit |
|---|---|---|
| Ridge re-estimated from the fitted parameters | A +0.0019†, S +0.0048†, S AUC −0.017†. Probably conflicting noise inflates the parameters, which lowers the ridge further. | 64cf66d |
| Ridge inversely proportional to a cell's mass | A 0.0304 → 0.0329 | 64cf66d |
| Huber penalty | A 0.0304 → 0.0300, with a lower AUC | 64cf66d |
| Second-difference smoothing of all factors | A 0.029 → 0.035: real tables have spikes | 64cf66d |
| Singular-value shrinkage of each measurement | A 0.0292 → 0.0295 | 64cf66d |
| Gaussian-process smoothing of class rates | A unchanged†; S AUC 0.742 at 24 bins. Smoothing cannot recover what a coarse measurement gives, since noise grows with the cell count. | f85e859 |
| Selections reserved for label pairs | A AUC +0.0002† | f85e859 |
| Label prior scaled by each pair's measured signal | AUC 0.906, 0.758, 0.656, against 0.907, 0.763, 0.658 for a constant | f609682 |

The last one first appeared to win. Its scale was still zero when it ran, which made it a constant 2.5 times stronger prior. The shipped weight of 1.8 is a compromise: 3 gave diabetes AUC 0.653, but Adult error 0.0286.

## Where it stops

- **Adult's AUC is 0.909, short of the target of 0.912.** On the first split, real rows give 0.924, and 0.920 once snapped to the grid. Replacing only the two capital columns with real values, given the label, lifts a synthetic sample from 0.908 to 0.916. Their exact amounts have 50 to 400 rows each, against noise of about 110. Spending far more on exact values gained 0.002 in AUC and cost 0.002 in error.
- **Adult's error and diabetes's AUC are at their targets, with no margin.** Four evaluations of nearly equal settings gave 0.0277, 0.0286, 0.0278 and 0.0282, and 0.652, 0.653, 0.650 and 0.652.
- **With little noise the model is the limit.** At epsilon 10 the errors are 0.018, 0.041 and 0.013 (one fit each). A cap of 3 million cells gave 0.018, 0.042 and 0.012, with generators nearly three times as large; 48 bins changed little. Many weak dependencies remain unmodeled. A dense model fitted to one private scatter matrix might capture them, and was not built.

## A second attempt at the label

These use four other splits and 8 to 16 fits each. Adult's baseline there is AUC 0.9107 to 0.9117 and error 0.0280, so the target needs about +0.003. The guess was that the prior over-shrinks the capital columns. It was wrong.

| Change | Adult AUC | Error |
|---|---|---|
| Deviation weight of label pairs 0.3, or 3 | 0.9099, 0.9112 | 0.0279, 0.0280 |
| Deviation weight of label triples 0.8 | 0.9117 | 0.0278 |
| 40 bins, of a third of the least mass | 0.9111 | 0.0281 |
| 28% of the budget on the label | 0.9113 | 0.0280 |
| 36%, with both weights 1 | 0.9114 | 0.0283 |

One change was kept. A label marginal that was coarsened for its weak signal also got less budget: noise of 286 rows for simulated troponin, against 155 for a common test. Shares now follow the finest resolution. Troponin's correlation with sepsis (0.22 in 200,000 patients) rose from 0.12 to 0.17 over 12 fits, and sepsis AUC from 0.753 to 0.757 over 48. Equal shares left the correlation at 0.11, and class priorities at a row bound of 2 changed nothing. Noise also invents a few hundred rows in the empty upper tail, which have no dependency.

## Cost

The prototype had two profiles. Here rounds, cells, iterations and samples scale continuously with the signal-to-noise ratio. Inference is written as pairwise products with two-level offsets, so a clique costs about two passes however many factors it has. In the first version, 65% of a small fit went to coarsening candidate tables, which allocated for each; summing in place took a sepsis fit from 2.0 s to 1.5 s on one core.

With 200,000 rows of 128 columns, 77% of a fit went to testing whether candidates fit the junction tree, on one core. Testing them in parallel cut the serial time from 237 s to 43 s. A tighter loop over a scope's bits cut its own time from 139 s to 62 s, and all CPU time from 285 s to 222 s (one profile each, on an overloaded machine, where wall time fell only from 262 s to 176 s).

## Figures that the manual gave for 0.4.0

| Step | Budget | Does |
|---|---|---|
| Histograms | 25% | Measures and denoises each column, then derives nested bins: 1, 3, 8 and 24 for numbers, plus missing; 3, 8 and 64 for categories. |
| Label marginals | 4% | Measures each column against the label, as a starting point for the label model. |
| Rounds | The rest | Repeatedly selects pairs of columns, with or without the label and at any resolution, that the network fits badly; measures them; and refits. |
| Transport | Up to 7% | Measures the correlations of all numbers with each other, with missing flags and with common categories. Each number then moves by a small linear function of its row, and keeps its distribution. |
| Label model | 30% or 45% | Fits a logistic model by six noisy Newton steps: a curve for each number, an effect for each category and missing flag, and smooth interactions of all pairs of columns. |

Noisy counts decide which steps run. The limits below are for one-row patients at epsilon 1; they are proportional to the row bound over epsilon. An event is a row outside the largest class, counted for each such class.

| Condition | Effect |
|---|---|
| Under about 150 events, or classes × columns above 1,280 | No label model and no transport. The label marginals get 18%, and the network draws the label. |
| Under about 3,500 events | The label model gets 45%. |
| Under about 4,200 events (6,000 with more than two classes), or more than 8 classes | The label model has no interactions. |
| The label is a sharp function of other columns, such as a threshold | The network keeps the label, and the label marginals get the reserved budget. |
| Under about 20,000 patients, for 25 numbers | No transport. |

The number of rounds and the network's size grow with the noisy row count and the budget. If patients may have 8 or more rows, rows of a rare class get a larger part of their patient's weight, the label's distribution is corrected afterward, and there is no transport.

### Quality

`make evaluate-tables`, at epsilon 1 and delta 1e-9. Each figure is the mean of three fits, on three 80/20 splits by patient.

- **Error** is the mean total variation distance to the training rows, over all pairs or 300 triples of columns, with numbers in 32 equal-width bins.
- **AUC** is that of LightGBM, trained on synthetic rows and tested on real ones.
- The sample is as large as the training set, up to 500,000 rows. Figures in parentheses use 500,000.

| Table | Training rows × columns | Two-way error | Three-way | AUC | AUC with real rows |
|---|---|---|---|---|---|
| Adult | 39,073 × 15 | 0.0302 (0.0270) | 0.063 | 0.909 (0.910) | 0.926 |
| Sepsis, per patient | 32,268 × 40 | 0.0584 (0.0540) | 0.126 | 0.765 (0.777) | 0.807 |
| Sepsis, hourly, bound of 40 rows | 1.2 million × 41 | 0.0284 | 0.044 | 0.775 | 0.809 |
| Diabetes-130 | 81,412 × 24 | 0.0158 (0.0145) | 0.033 | 0.657 (0.661) | 0.679 |
| BRFSS | 255,836 × 18 | 0.0060 (0.0055) | 0.013 | 0.844 (0.845) | 0.847 |
| BRFSS, five-class label | 255,836 × 18 | 0.0061 (0.0056) | 0.013 | 0.780 (0.780) | 0.783 |

One fit's AUC varies by about 0.01 on sepsis. BRFSS was not used to tune the network; all tables but the hourly one were used to choose the label model's budget. See what the pool is good for for many sites together.

`make evaluate-table-peers` runs the dpmm 0.1.9 implementations with their defaults. One fit each, on the first split and one core:

| Table | Generator | Two-way error | Three-way | AUC | Time |
|---|---|---|---|---|---|
| BRFSS | Cirrus | 0.0064 | 0.014 | 0.843 | 33 s |
| BRFSS | MST | 0.0172 | 0.038 | 0.748 | 154 s |
| Adult | Cirrus | 0.0295 | 0.062 | 0.909 | 6 s |
| Adult | AIM | 0.0326 | 0.065 | 0.901 | 1,341 s |

The peers work on the 32 bins directly, which favors their error and limits their AUC: binned real rows give 0.913 on Adult. AIM had not finished BRFSS after 40 minutes of CPU time.

Data: Adult by Becker and Kohavi (UCI); Sepsis by Reyna et al. (PhysioNet Challenge 2019); Diabetes-130 by Strack et al. (UCI); BRFSS 2020 by the CDC.

### Speed

All times are from a 32-core AMD EPYC virtual machine that other jobs kept overloaded. `go test -run '^$' -bench . -cpu 1 ./internal/privacy/generator/table` times the same work on the simulated lab table.

| Patients | Epsilon | Fit, CPU time | Generator | One batch of 20,000 rows, one core: median (fastest) |
|---|---|---|---|---|
| 20,000 | 0.1 | 2.1 s | 0.2 MB | 2.4 ms (1.4) |
| 20,000 | 1 | 2.3 s | 0.5 MB | 5.8 ms (3.1) |
| 200,000 | 1 | 22 s | 7 MB | 12.5 ms (7.3) |

In the last row, the network takes about half of a batch's time, and the transport and the label model a quarter each. Each class beyond two adds to the label model's part if it has interactions.

Two million rows of 37 columns take 57 s of CPU time and 0.4 GiB, from Parquet file to samples. Counting, scoring, gradients and most of selection use all cores; fitting the network uses one. Time grows quickly with width: the network for 200,000 rows of 128 correlated columns takes 220 s of CPU time, of which 43 s is serial. Without AVX2, a batch takes about ten times as long.
