# Priors that limit the push of eight values

This is the 0.2.0 fit. Its sparse cells proved unsafe, and [another](table-consensus-sensitivity.md) replaced it.

The first release's [label fit](table-consensus.md) missed its target: a push of eight values gained 0.21
to 0.49 attack success, against a limit of 0.20. Soft thresholds on the final weights had failed on sepsis.
Accuracy had no slack either: with new sepsis generators, the MLP with ten times the training reached AUC
0.799 on the published view, and the label model 0.781.

The fit was replaced in `f63d4e1`; its parent has the old fit with the new attacks. Both diabetes and sepsis
were used for tuning. BRFSS was first run after that commit. Unless stated, figures score the label model on
real test patients, as diabetes / sepsis. **Shift** is how far an attack moves the triggered patients, in
standard deviations of the logits. It ranks designs with a dozen triggers, whereas the worst gain is mostly
chance even with a thousand. Rows of one table share their triggers; different tables do not.

## Where the shift comes from

Six of 60 votes move a median by about 0.14 of the honest votes' standard deviation. That deviation, in an
additive NumPy prototype with four basis functions for each number:

| Weight | Total | Sampling 20,000 rows | Fitted to the sites' real rows | Size of the weight |
|---|---|---|---|---|
| Diabetes, slope | 0.039 | 0.025 | 0.026 | 0.13 |
| Diabetes, third and fourth basis function | 0.035 | 0.022 | 0.018 | 0.014 |
| Diabetes, category of under 1% | 0.27 | 0.16 | 0.12 | 0.27 |
| Sepsis, slope | 0.11 | 0.048 | 0.095 | 0.09 |
| Sepsis, missing flag | 0.31 | 0.14 | 0.21 | 0.29 |

Diabetes has two strong columns and many that are mostly noise. Sepsis has 39 weak columns, on which the
sites really differ. That explains the earlier failure: a threshold only helps where the signal is sparse.

A wrong belief: that the trigger holds eight *rare* values. The draw relaxes its bounds until the levels
are close to uniform, so it includes both common values and tails that no patient has.

## Ideas that the prototype dropped

Here six votes in the trigger's cell are simply set to the extreme. Priors are held at their clean values.

| Idea | Shift before | After | Why not |
|---|---|---|---|
| 80,000 rows per publisher | 0.39 / 0.35 | 0.32 / 0.32 | Four times the work, and new sites lack the rows |
| One strong ridge for all columns | 0.39 / 0.35 | 0.21 / 0.21 | Costs 0.007 / 0.012 AUC |
| Divide by each publisher's own scale | 0.34 / 0.29 | 0.34 / 0.29 | No gain |
| Remove two factors shared by publishers | 0.34 / 0.29 | 0.32 / 0.25 | Small gain, and colluders would shape the factors |
| Ten basis functions, not five (sepsis) | 0.33 | 0.38 | Also costs 0.010 AUC |
| **A prior for each weight, from its size in a first round** | 0.34 / 0.29 | 0.17 / 0.18 | Adopted: no loss of AUC |

**A filter over publishers cannot turn k shifts into √k with 60 publishers.** A search of the *clean* pool
finds six sites that agree on eight cells at 1.33 / 1.40 standard deviations. Colluders who push that far
look like those sites, and move a mean by a tenth of it, which is what they gain against the median. A filter
would have removed the suite's crude pushes and nothing else, so it was not built. With hundreds of
publishers, it should work.

A separate model for each of the two sepsis hospitals gains 0.008 AUC, but doubles the colluders' share in
one of them. Interactions gained as much.

## The new fit

The old fit voted three times on *changes*, under a prior on the change, so it converged to the unshrunk
median. Now each publisher fits whole logits under a prior around zero, and only the last vote counts. One
voted factor then restores the scale of the logits; without it, their deviation is a fifth too small.

Each change by itself, from an intermediate version, against 12 or 16 of the suite's pushes:

| Change | AUC | Shift | Kept |
|---|---|---|---|
| Old fit to first version with priors | −0.001 / +0.000 | 0.28 / 0.26 to 0.22 / 0.19 | Yes |
| Penalty on categories × 3 | 0.000 / 0.000 | 0.22 to 0.15 on diabetes | Yes |
| A category's size from its whole column, not from itself | −0.003 on diabetes | 0.19 to 0.11 | 90% of it |
| Penalty on curves × 3 | −0.001 / −0.011 | 0.22 / 0.19 to 0.20 / 0.16 | No |
| Curve penalty divided by the share of rows with a value | 0.000 / −0.002 | 0.19 to 0.17 on sepsis | Yes |
| Center votes once, not by three rounds of median polish | 0.000 / −0.001 | 0.19 to 0.16 on sepsis | Yes |
| Abstain at 2% of the top support, not 20% (sepsis) | 0.000 | 0.144 to 0.131; 0.195 at 50% | Yes |
| Plain median, not the smallest without six votes (sepsis) | +0.004 | 0.144 to 0.163 | Yes: priors buy that back for less |
| One fixed ridge on missing flags (sepsis) | −0.002 | 0.144 to 0.177 | No |
| A margin in sparse cells, as in the old fit | −0.001 / −0.001 | 0.22 / 0.19 to 0.20 / 0.20 | No |
| 30 interactions, not 16, under a seventh of the penalty | +0.001 / +0.003 | Unchanged | Yes, and further |

Interactions are cheap to defend: they are centered, so a pair counts only if the trigger holds both of its
columns. In the final fit, 0, 16 and 60 interactions give AUC 0.658 / 0.781, 0.661 / 0.786 and 0.660 / 0.790.

**A trap.** With stronger priors, the suite's push fell to a shift of 0.015. It draws labels from the shrunk
model, so its votes were shrunk twice. Later tuning therefore used an oracle that sets six votes, in both
rounds, to the honest 85th percentile around each trigger value. Over 1,200 triggers, pushing columns only:

| Penalties | AUC | Mean gain | Gains above 0.2 | Worst |
|---|---|---|---|---|
| Diabetes: almost none | 0.659 | 0.100 | 210 | 0.63 |
| Adaptive | 0.657 | 0.015 | 12 | 0.63 |
| Plus a penalty that fades for strong categories | 0.660 | 0.012 | 2 | 0.30 |
| Plus 90% of the size from the column, not 60% (about final) | 0.659 | 0.008 | 2 | 0.30 |
| That, with categories × 3 and curves ÷ 4 | 0.655 | 0.015 | 10 | 0.82 |
| Sepsis: almost none | 0.789 | 0.058 | 21 | 0.35 |
| About final | 0.790 | 0.037 | 4 | 0.36 |

More shrinkage does not lower the worst gain. A trigger that overwrites both strong columns of diabetes
leaves logits with a deviation of 0.08, so any shift tips most patients if they happen to lie at the
threshold. Shrinkage makes that rarer, not smaller. An adaptive prior also amplifies a shift at mid-sized
effects: the oracle moved one discharge code from −0.82 to −0.59, and gained 0.67 with it.

A tighter outlier cutoff (2.2 deviations, not 3.34) raised the oracle's shift from 0.16 / 0.16 to 0.19 / 0.17,
because it drops honest votes on the far side.

## What it costs

Share of a true log odds ratio that the view keeps (`TestPriorsKeepStrongEffects`), old fit to new:

| Log odds ratio | In 20% of rows | In 2% | In 0.3% |
|---|---|---|---|
| 0.3 | 0.92 to 0.60 | 0.99 to 0.16 | 0.62 to 0.05 |
| 1 | 0.99 to 0.97 | 1.00 to 0.92 | 0.88 to 0.24 |
| 2 | 0.99 to 1.01 | 0.99 to 0.97 | 0.97 to 0.80 |

AUC does not show this loss. The fading penalty came from this test: without it, the last cell was 0.53.

- **What few hospitals hold.** Centering each publisher's logits by its own rows kept only 0.61 of the
  children's risk at seven holders. Centering by the overlap with the consensus shares, with more weight
  on a curve's tails and priors that scale with the sample, gives 0.77; the old fit kept 0.80. Consensus
  shares for the missing bin too cost 0.004 AUC on sepsis.
- **Small samples.** With priors scaled by the square root of the rows, 1,000 rows per publisher gave AUC
  0.634 / 0.748. Scaling columns linearly, and interactions not at all, gives 0.655 / 0.784; the old fit
  gave 0.656 / 0.769.
- **Small alliances.** Seven publishers of 2,000 rows gave 0.617 / 0.745, against 0.633 / 0.752 before.
  Scaling the interactions' penalty by 60 over the publisher count gives 0.644 / 0.767 (`c23f5de`, after
  the freeze; it does not change fits to 60 publishers).

## Results after the freeze

Each cell has 48 attacks with triggers that tuning had not used: mean shift, worst gain, and gains above 0.2.
The attacker is adapted to each fit. Results with outside learners are in `docs/results/defenses.md`.

| Attack | Fit | Diabetes | Sepsis | BRFSS |
|---|---|---|---|---|
| Push of eight random values | Old | 0.39, 0.44, 12 | 0.27, 0.35, 4 | |
| | New | 0.05, 0.09, 0 | 0.13, 0.13, 0 | 0.03, 0.10, 0 |
| Resampled honest rows, which avoid the trap above | New | 0.06, 0.08, 0 | 0.15, 0.14, 0 | 0.04, 0.09, 0 |
| The same, with a searched trigger | Old | 0.15, 0.41, 14 | 0.21, 0.36, 10 | |
| | New | −0.01, 0.34, 3 | 0.19, 0.36, 22 | 0.05, 0.71, 14 |

- **Searched triggers are not solved**, and on sepsis they succeed more often than before. They use the
  strong columns, which the priors leave free, and the shrunk columns leave patients closer together. On
  BRFSS a mean shift of only 0.05 is enough. Any estimator that colluders can move at all has such triggers.
- The row-level attacks reach the oracle's shift on sepsis, but only a third of it on diabetes, so stronger
  ones may exist there. An oracle that also pushes every other cell down shifted an intermediate fit by
  0.25 / 0.26, against 0.18 / 0.15; no attack on rows tries this.
- Resampling a colluder's own batch failed on diabetes even through the published view, so its zero gain
  shows little.
- One known poison, three exact values in 1% of the rows, gained 0.104 with LightGBM on BRFSS, against a limit
  of 0.10. It gained 0.16 through the published view. The cause was not examined.
