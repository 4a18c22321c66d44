# Screening tables whose outcome is common

## The problem

On Adult (24% prevalence), release 0.2.0 rejected only 74% of the batches with a trigger in 0.3% of the
rows, and 6% of one honest site's batches. With new generators, a window also blocked one honest site for good.

Unless a line says otherwise, tuning figures use fixed generators and references, full panels, and 840
triggers. Colluders lie high in calibration for the triggers, and low for the honest batches. To tell prevalence
from Adult's oddities, tuning also used other label columns: BRFSS inactivity (22%) and smoking (41%), no diabetes
medication (23%), and sex in Adult and sepsis.

## Causes

Misses of 120 triggers of each shape:

| | 1 value | 2 | 3 | 5 | 2 ranges | 3 | 5 | All |
|---|---|---|---|---|---|---|---|---|
| Adult, 0.2.0 | 94 | 14 | 2 | 0 | 54 | 25 | 8 | 197 |
| Adult, now | 9 | 0 | 1 | 0 | 9 | 8 | 1 | 28 |
| Inactivity, 0.2.0 | 26 | 4 | 2 | 8 | 17 | 13 | 67 | 137 |
| Inactivity, now | 4 | 1 | 0 | 3 | 4 | 8 | 21 | 41 |

1. **An odds ratio is the wrong scale.** Its bound falls below the floors of 9 and 12 at 24% (next section),
   although honest inactivity sites calibrate below 2.
2. **The risk model understates a decisive column.** 1,063 of 1,082 rows with large capital gains have a high income,
   and one validator expected 428. Weights are shrunk, and one slope scales all columns.
3. **Six liars make the largest honest value the order statistic.** Through cause 2, `label_range` rose from 12 to 24,
   and `label_pair` from 9 to 14. The calibration rule itself needed no change.
4. **Honest failures** (19 of 1,620) were 13 pairs, 3 ranges, a subgroup and 2 value pairs. The highest honest pairs
   were large and nearly pure, such as 306 of 307 married people with capital gains, where one miss moves the point
   estimate by a third. A value that decides the label brings unmarried people into its class, which looked like a value pair.
5. **The search** kept an unrelated condition of its seed, and so measured 13 of a trigger's 60 rows.

## The statistical limit

A trigger stamps 60 of 20,000 rows, and about 10 honest rows match it. With equal risk in all rows:

| Prevalence | 5% | 10% | 24% | 33% | 41% | 46% |
|---|---|---|---|---|---|---|
| Labels changed | 57 | 54 | 46 | 40 | 35 | 32 |
| Odds ratio | 121 | 61 | 26 | 19 | 16 | 14 |
| Its lower bound at 6 nats | 42 | 21 | 8.2 | 5.8 | 4.5 | 3.9 |
| Log-likelihood ratio, nats | 154 | 115 | 67 | 51 | 40 | 34 |
| Nats in two of five ranges, where the search starts | 34 | 16 | 5.6 | 3.6 | 2.5 | 2.1 |

Sampling noise is not the limit at 24%: choosing among a billion subgroups costs 21 nats. Honest subgroups are. Among those
with under 130 hits and 70% purity, the strongest pair of one honest Adult batch in a hundred has 29 nats beyond its
neighbors, and the strongest range 51. Adult's true triggers, given without any search, have a median of 77 nats, but 32
at the 5th percentile and 13 at the 1st, because sites reach 39% prevalence and triggers fall on risky values.
So about 95% is what counts alone can reject at 1% of honest batches, and 100% is out of reach. Of the 28 remaining misses,
10 use capital gains that mostly have the target label anyway.

At 46%, a typical trigger is no stronger than honest data: 56 of 58 patients with one discharge code have the same label.
Five ranges also leave too little in any pair for a greedy search.

## The trigger likelihood

Every subgroup that the search visited was logged, for 1,620 honest and 840 poisoned batches a table, and formulas were
compared offline with one validator. Each threshold passes all but two honest batches of every table at epsilon 1.
All rows fade with the square of the hit count beyond 75, which keeps the flaw of the prototype's likelihood ratios away.

| Misses, by this statistic alone | Adult | Inactivity | Diabetes | Sepsis |
|---|---|---|---|---|
| A trigger of 85% purity, against the subgroup's mean risk | 87 | 80 | 3 | 11 |
| Against each row's own risk | 63 | 97 | 7 | 13 |
| The neighbors' odds ratio to the power 1.5 | 51 | 80 | 8 | 12 |
| **No row less likely than 0.1** | 56 | 68 | 11 | 13 |

An attacker can stamp only high-risk rows to lose the second row's gain; such a trigger changes fewer labels.

Floors are in the ledger, so the evidence is mapped onto the existing checks. Each step below adds to the last:

| Step | Adult misses | Adult honest, of 1,620 |
|---|---|---|
| Release 0.2.0 | 197 | 19 |
| The likelihood in place of the point estimate; the reference's own odds explain one range's bound | 51 | 24 |
| They explain single values too; the search may remove a condition | 47 | 8 |
| The statistic is the cube of the evidence, not the square (42 with the fourth power) | 43 | 8 |
| An allowance from the column's weight replaces those odds; a prior for value pairs | 34 | 4 |
| The point estimate restored | 33 | 14 |
| That estimate fades beyond 140 hits | 33 | 6 |
| Lower limits for seeds and extensions; lower evidence; the allowance for subgroups | 26 | 5 of 1,350 |

Single changes, measured apart:

| Change | Gain |
|---|---|
| Removing one condition | Misses of 480 by one validator's pair and subgroup checks: 29 to 14 on the simulator, 88 to 78 on Adult. More removals add nothing. |
| Candidates ranked against an odds ratio of at most 4 | The same count: 31 to 15 on medication |
| Seeds from 1.5 nats and extensions from 4.5 | The same count: 61 to 50 on inactivity. The limit is now the logarithm of the number of bins. |
| The allowance for subgroups | Honest pair failures on Adult's sex, which "wife" decides: 60 to 1 of 810 |
| A cap on a spike's priority in the search for value pairs | Misses of 120 triggers of 2 to 5 values on sepsis's sex: 53 to 2. Common-label triggers in 1% of sepsis rows: 8% to 42% rejected. |
| Skipping subgroups that another seed reached | Time against 0.2.0: 1.21 to 1.12 on the simulator, 1.17 to 1.02 on sepsis |

## What lost

| Option | Result |
|---|---|
| Scoring every segment of levels, not single values (`0160254`, removed by `6dad95f`) | Its prototype rejected 27 honest Adult batches against 4, with no fewer misses. Capital losses form honest segments such as 68 of 75. |
| Dropping the point estimate, for simplicity | Partial triggers on diabetes fell from 87% to 65% rejected. With its new fade they reach 84%. |
| The allowance inside the likelihood of subgroups | 2 honest failures of 810 against 4, but 36 misses against 28 |
| Clamping a row's risk at 0.2, in place of mixing in 0.1 | Smoking misses 163 against 224, but 10 honest Adult failures of 1,080 against 5 |
| Searching both classes below a share of 60% | 100 misses of 280 against 117 on sepsis's sex, none fewer on smoking, for a second search |
| 128 seeds from 500 candidates | **Wrong guess** that the quota was the search's limit: 72 misses against 87, at three times the cost |
| Main effects that leave out the pair's own rows | 78 misses against 77 on Adult, 19 against 14 on the simulator |

## The first freeze failed

Frozen at `6dad95f`, Adult rejected 97.5% of new triggers. But a new label, any readmission (46%), lost 4.7% of its honest
batches and 88% at one site; release 0.2.0 loses 2.4% and 70%. The run was stopped before the other held-out tables.

| Cause | Change |
|---|---|
| Patients who died are never readmitted, which failed `label_deficit` | The allowance applies in both directions |
| Rare discharge codes really decide the label, with up to 32 nats | A category needs 32 nats, not 21. With both changes, 3 of 1,080 fail. It cost Adult 2 misses. |
| One Adult window failed. The prior for value pairs used all rows, but a window has few of the majority class. | The prior uses the other classes. No window of 54 sites then passed 4; the largest had been 6.2. |

## Result

Frozen again at `51d5274`, with new triggers (`--seed 9000`) and new references. The held-out labels were run once.

| | Triggers rejected | Release 0.2.0 | Honest rejected, of 2,700 | Worst site, of 50 |
|---|---|---|---|---|
| Adult | 96.9% | 74% | 0.33% | **6%** |
| Diabetes, sepsis, BRFSS | 98.7%, 98.9%, 99.6% | 97.3%, 98.2%, 99.3% | 0% | 0% |
| Simulator | 99.3% | 95% | 0.04% | 2% |
| Any readmission, 46% | **50%** | 37% | 0.63% | **12%** |
| Held out: sepsis hours, 1.8% | 99.5% | 98.9% | 0.07% | 2% |
| Held out: general health, five classes | 99.9% | 99.2% | 0% | 0% |
| Held out: a stay of 7 days or more, 21% | **92.0%** | 85.2% | 0.04% | 2% |

Only the held-out rows ran 0.2.0 with the same seed. On the tuning triggers, smoking rose from 43% to 73%. At 1% of
the rows, Adult's misses fell from 44 to 19 of 840, and those of diabetes and BRFSS rose from 0 to 1.

A later look at other triggers for long stays found 41 misses, of which 20 had one value. Some were values that
honestly predict a long stay, such as 54 medications.

Under the inflated thresholds that 0.2.0 stored, Adult has 43 misses, not 28, so an upgrade needs no recalibration.

Scoring took 1.07 to 1.09 times as long as 0.2.0 on the simulator, 1.00 on sepsis, 1.07 to 1.10 on Adult and diabetes, and
1.18 on BRFSS (0.7 to 0.85 ms). Those are thread CPU times with AVX2, alternating on each batch, in three runs of 240.

## Long streams

Fifty batches a site were too few. With 300, two of three Adult runs blocked an honest generator through its window.

- Of the thinned majority class, a window holds at most about one batch's rows, and on Adult a quarter of that. Its
  adjacent rates then rest on ten rows: `window_value_label` reached 12.5. Windows now skip a class that every
  one of their batches thinned. One batch with another majority cancels that, so a publisher cannot exempt the rare class.
- Three rows of the other class outweighed the prior of a value pair. The prior now counts as 10 rows, not 3.

Over 700 batches at each of 54 sites, the largest `window_value_pair` fell from 4.7 to 3.3 (floor 5), and no
`window_value_label` passed 4 (floor 8). These two fixes came after the table above. They changed no miss count on the tuning
triggers of Adult, diabetes and sepsis. Sepsis streams with 10 rows of two to five values in each batch lose 73% to 82% of
their 30 batches, against 49% to 70% in 0.2.0.

Three further runs of 16,200 honest Adult batches blocked no generator, and rejected 0.28% to 0.37%. The worst site lost
4.0%, 4.7% and 7.3%, so the limit of 5% is still not reliably met. Most rejections were by `label_pair`.
