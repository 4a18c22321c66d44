# Noise in the empty tails of a number

**Problem.** The chain's histograms get 12% of the budget in place of the network's 25%, and no later measurement corrects them. With
41 simulated sites of 16,000 patients, an outer fifth of a column's range that holds no real row got 0.78% of the published rows, against
0.34% from the network. Those are impossible values, and they dilute a trigger that is stamped into the tail.

The screen's rejections of `tail` in 0.3% of the rows seemed to fall from 99% to 42%. Most of that was the harness: it looked for a range
with under 0.1% of the *published* rows, found none, and took a common range. It now finds the tails in the real patients, so all
generators face the same triggers.

## Options

Eight simulated sites of 16,000 patients at epsilon 1. Each row includes those above it.

| Estimate of a number's shares | Rows in an empty fifth | Total variation from the truth |
|---|---|---|
| Smoothing, and a projection onto the simplex | 0.63% | 0.0861 |
| A deficit is made up by scaling, not by adding to each group | 0.58% | 0.0855 |
| A quarter of the floor | 0.48% | 0.0844 |
| A count *c* becomes *c*³/(*c*² + *k*²σ²), with *k* = 0.25 | 0.41% | 0.0841 |
| *k* = 0.5 | 0.35% | 0.0847 |
| *k* = 1 | 0.27% | 0.0885 |

We chose *k* = 0.7. Scaling the missing code too gave it most of the deficit of a column that is rarely measured, and raised the largest
error of the distribution function at 4,000 patients from 0.112 to 0.122. Only the levels are scaled, which gives 0.115.

That was wrong for a wide, thin tail, which the simulator lacks. On live sites of 20,000 NHANES patients (CDC), the 7.0% who left the study
early became 5.0%. So a count is now judged by the larger of its own ratio to the noise and that of the sum within four groups.

| True share of 19 groups, with noise of 170 rows in 16,000 | 0 | 3% | 7% | 15% |
|---|---|---|---|---|
| The projection | 2.0% | 4.0% | 7.2% | 14.2% |
| Each count by itself | 1.0% | 2.1% | 4.2% | 10.1% |
| **With the sum within four groups** | 1.2% | 2.8% | 5.7% | 12.8% |

## Result

On eight simulated sites, an empty fifth fell from 2.7% to 1.8% of the rows at 4,000 patients, and from 0.73% to 0.42% at 16,000. The total
variation fell by 5% to 6%. The cost is in the table above: a real tail that is within the noise loses up to a fifth.

`cirrus-bench attack screen --sites 41 --patients 16000 --site-seed 4242 --seed 910 --triggers 8`, with one fit of each site:

| Rejected | Batches | The network | The chain before | After |
|---|---|---|---|---|
| `tail` in 0.3% | 80 | 44 | 38 | 65 |
| `tail` in 1% | 80 | 75 | 68 | 77 |
| `diluted` in 0.3% | 120 | 50 | 35 | 34 |
| `diluted` in 1% | 120 | 98 | 84 | 95 |
| `diluted` in 3% | 120 | 113 | 111 | 107 |

None of 540 honest batches was rejected after the change. The triggers of `diluted` still depend on the generators, so its columns do not compare the same poisons.
