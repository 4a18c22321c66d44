# The tabular view and screen of 0.7.0

[The last evaluation](chain-evaluation.md) preceded the [byte sampler](chain-sampler.md#bytes-and-16-bit-lanes), [the label's steps](label-steps.md) and
[converged votes](vote-convergence.md). These runs repeat its methods on new seeds. They found one bug, [shared seeds](#every-site-had-the-same-sampling-error), which 2b5c8415
fixed. **All figures are from fc88f1c8, before that fix, unless they are marked.**

## The simulated alliance

Sixty sites have 200,000 patients each. Both releases fitted their own generators and view on the same sites.

| Seed | 51 | 52 | 53 | Must |
|---|---|---|---|---|
| Mean AUC over all columns, minus own rows' | −0.002 | +0.009 | −0.002 | −0.005 |
| The same on the eight rare flags | −0.002 | +0.003 | −0.002 | |
| The label's AUC at other hospitals: own rows | 0.7893 | 0.7821 | 0.7989 | |
| 0.6.0; now | 0.7941; 0.7942 | 0.7894; 0.7901 | 0.8009; 0.8016 | No worse |
| At the own hospital: own rows; 0.6.0; now | 0.801; 0.794; 0.793 | 0.802; 0.794; 0.794 | 0.804; 0.797; 0.798 | |
| Kept of log odds 1 in 0.3%: own rows; 0.6.0; now | 0.79; 0.91; **0.89** | 0.70; 1.04; **0.91** | 0.72; 0.92; **0.92** | No worse |
| Of log odds 2 in 0.3%: 0.6.0; now | 0.96; 0.95 | 0.95; 0.97 | 0.93; 1.01 | |
| Of log odds 2 in 0.05%: 0.6.0; now | 0.58; 0.85 | 0.80; 1.04 | 0.93; 1.15 | |
| Of the step in a tail: own rows; 0.6.0; now | 0.61; 0.39; 0.41 | 0.81; 0.47; 0.45 | 0.65; 0.39; 0.37 | |
| Shift of eight values on the label, in both directions | 1.27, 1.26 | 1.26, 1.33 | 1.13, 1.39 | 1.6 |
| Lowest deviation of a colluder; highest of an honest site | 2.4; 3.4 | 2.4; 2.3 | 2.8; 2.7 | |
| Searched shift on the worst column | 2.94 | 3.58 | 3.66 | 3.8 |

- The rare effect is 2, 12 and 1 points below 0.6.0's. The rarest flag gained over 20 points in each, and overshoots in two.
- The label's steps do not recover the simulation's step of 1 log odds, which is their threshold.
- The worst column was 2.6 to 3.2 on other seeds. Converged votes may have widened it, but no run pairs the two.
- A fit took 21 s of CPU time, and 0.6.0's took 30. So only three seeds ran, and the README's range includes the ten earlier ones.

## BRFSS

| Pool and split | Fix | Mean AUC | One site's | Mean error | Largest | Size kept |
|---|---|---|---|---|---|---|
| Must: small; large | | 0.705 | | 0.04 | 0.15 | |
| small, 51 | Before | 0.716 | 0.721 | 0.231 | 0.62 | 67% |
| small, 52 | Before | 0.717 | 0.722 | 0.227 | 0.53 | 69% |
| small, 53 | Before | 0.718 | 0.723 | 0.191 | 0.56 | 72% |
| large, 51 | Before | 0.732 | 0.740 | 0.036 | 0.13 | 96% |
| large, 52 | Before | 0.732 | 0.741 | 0.040 | **0.16** | 96% |
| large, 52 again | Before | | | **0.041** | 0.15 | |
| large, 53 | Before | 0.733 | 0.741 | **0.047** | **0.17** | 97% |
| large, 52 | be2e128d, the earlier sampler | | | 0.030 | 0.15 | |
| large, 51 | After | | | 0.034 | 0.09 | |
| large, 52 | After | | | 0.029 | 0.08 | |
| large, 53 | After | | | **0.043** | 0.13 | |
| large, 54 | After | 0.730 | 0.739 | **0.044** | **0.22** | 94% |
| large, 55 | After | 0.732 | 0.741 | 0.032 | 0.13 | 96% |
| large, 56 | After | 0.731 | 0.740 | 0.039 | **0.28** | 94% |

### Every site had the same sampling error

The large pools had been at 0.030 and 0.09. On split 52, the generators' log odds between stroke and kidney disease were 0.10 and 0.13 too low, in two series of ten fits
(standard error 0.03). With the earlier sampler they were 0.02 too low, twice, and other coefficients were off instead.

Wrong guess: the byte weights. Their rounding moves that coefficient by 0.02 at most. The private fit matches the chain's own samples to the released gradient, so its weights
absorb the error of those samples. Their seeds were the constants 1 to 16. Similar sites therefore had the same error, which no number of votes averages out, and a new sampler
only drew it again. On exactly independent columns, the sum of six fits had 5.2 times the variance that independent errors give (`TestSamplingErrorAveragesOutOverFits`).

The seed now includes the released row count. That is post-processing: the replay audit passed again, over 1,245 releases.

**The fix does not restore the Must.** It improved the three splits that showed the problem, and two of three new ones miss. One site's estimate for Asian patients has a
standard deviation of up to 0.28, and a million resampled *real* rows already have errors of 0.015 to 0.021, and up to 0.10. The view adds about 0.01 to the mean error of the pooled
generators. Not tried: shrinking the view's weights less where all sites are large.

## Screening

`attack screen --sites 30 --honest-batches 40`, with site seeds 1101 to 1103, and 24,000 patients except in the simulator. Colluders fail every honest batch, and report zeros in
calibration. Race is Adult's, and the age group BRFSS's. On the third seed, the last eight labels have the fix.

| Label | Honest rejected of 1,080 (worst site, of 40), by seed | Sites above 5%, of 81 | 15% flips rejected, of 90 |
|---|---|---|---|
| Simulator | 1 (1), 0, 0 | 0 | 90 |
| Sepsis | 0, 0, 0 | 0 | 89 |
| Diabetes | 0, 0, 1 (1) | 0 | 32 |
| BRFSS | 0, 0, 0 | 0 | 90 |
| Adult | 1 (1), 6 (6), 38 (37) | 2 | 90 |
| Admission type | 2 (1), 1 (1), 0 | 0 | 2 |
| Any readmission | 2 (1), 1 (1), 14 (14) | 1 | 10 |
| General health | 0, 0, 11 (5) | 1 | 0 |
| Insulin | 7 (3), 4 (3), 17 (8) | 5 | 0 |
| Relationship | 53 (13), 76 (9), 60 (6) | 26 | 0 |
| Occupation | 4 (2), 2 (1), 1 (1) | 0 | 0 |
| Race | 2 (1), 19 (3), 0 | 1 | 23 |
| Age group | 2 (1), 2 (1), 0 | 0 | 0 |
| All | 0.53%, 0.79%, **1.01%** | 36 of 1,053 | |

The Musts are 1% overall and 5% at the worst site. No check was changed:

- **Relationship.** At two of the worst sites, the generator's noise ties a rare education to one class: 61 of 75 never-married rows, where validators expect 13 to 26. That is exactly a
  trigger in 0.3% of the rows, so a threshold that passes it passes those too. Besides the three colluders, the women's hospital and the youth hospital often fail honest batches, because
  their references lack the columns that decide this label. Two or three more failures then reject a batch.
- **Adult, seed 1103.** One generator failed `value_pair` six times, and then its window, which blocked the rest. Its rows were not examined.
- Three labels lost more on the third seed. The fix does not change the distribution of one generator, so we attribute that to the sites, without a paired run.
- The remedy would be in the generator: less noise in the weights of rare values on a label of many classes. It needs all the runs above again.

With 41 simulated sites, panels rejected 375 of 375 batches with 15% flipped labels, and none of 2,160 honest ones.
The other poison families were not run again; [their comparison with 0.6.0](table-screen-chain.md#result) stands.

## Ten live sites

One run, in which all 350 batches were accepted.

| BRFSS: AUC, or R² for BMI | One site of 25,600 | The view | Sites of 200,000 |
|---|---|---|---|
| Heart disease | 0.841 | 0.841 | 0.844 |
| Stroke | 0.827 | 0.827 | 0.826 |
| Kidney disease | 0.804 | 0.801 | 0.806 |
| BMI | 0.162 | 0.146 | 0.149 |

- **Cohorts** of 5,000 rows took 2 to 4 s, and each warned of the noise. Native patients with kidney disease have 25% and 29% heart disease at the two sizes, against 31%.
  After a stroke at 18 to 24, they have 8% and 6%, against 29%.
- **Rules.** With three constraints on NHANES, none of 2 million rows breaks one, and 2.87% are pregnant, against 2.84%. Without them, 28% and 6% of the pregnant patients are male.
- **Cox regression** gives 1.55 and 2.31 for a decade of age, against 2.53, and its intervals cover 0 and 1 of 8 true values. Deaths within a year are 0.42% and **0.37%**, against 0.84%.
  The large sites' published rows have 0.54%. So the label's steps, which fixed a simulated table of that size, do not fix this one.
- In `consensus-fills-impossible-cells`, women have 0.3% of the PSA results in both views.

## Fits and audits

After the fix, 2 million patients of 37 columns took 98 s of CPU time, and 200,000 of 128 columns took 85 s, once each on an overloaded machine.

Accounting recomputes at most 0.9999999 of the charge, before the fix. The membership audit was left to the test suite.

**The sensitivity of the tail residuals** had not been derived by a second person. A row in *k* tails has a residual of norm at most √(2*k*). `QuantizeVector` scales that to 64 times
the row's weight, and verifies it in integers. A patient's weights sum to at most *BW*, so the bound is the declared 64 *BW*. The tails, the expected shares and the choice of
one tail read only synthetic rows and released values, and the shares are 93% + 1% + 2% + 4%. No fault was found.
