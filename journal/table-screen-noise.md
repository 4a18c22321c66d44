# Telling a noisy generator from damaged labels

## The problem

Two faults pulled `label_signal` in opposite directions. A generator that was trained on a month's patients lost 15 of 24
honest batches to it, and batches with 15% of their labels flipped passed 93% of the time. Both keep about a third of the
reference's label associations, so no threshold serves both.

## Options

| Option | Outcome |
|---|---|
| Scale the limit by the declared epsilon and cohort size | Not built. The exchange cannot check either, so a colluder would declare a noisy generator and permute its labels. |
| The best retained of the eight strongest columns | Not built. A generator of 1,000 patients retains none. |
| The label rate of the lowest-risk rows | Not built. A table without signal fails it at any hospital with an above-average prevalence. |
| **Compare the size of the batch's associations with their direction** | Chosen. |

A bin's contrast is its share of a class minus its share of the other rows. The table has the batch's contrasts projected on
the reference's, and their length, both as a share of the reference's length. Simulated hospitals with a 7% outcome, the
generator of 0.3.0, 16 to 24 sites, each the median of seven references; cells are minimum, median and maximum.

| Batches | Projection | Length | Odds of the class, over the reference's |
|---|---|---|---|
| 160,000 patients, epsilon 1 | 0.71, 0.90, 1.02 | 0.87, 1.02, 1.17 | 0.7, 1.0, 1.7 |
| 3,000 patients | 0.07, 0.54, 0.73 | 0.51, 0.92, 1.22 | 0.6, 1.0, 1.7 |
| 1,000 patients | −0.06, 0.32, 0.77 | 0.66, 0.96, 1.52 | 0.4, 1.2, 2.0 |
| 16,000 patients, epsilon 0.1 | −0.11, 0.35, 0.74 | 0.64, 0.89, 1.21 | 0.5, 1.0, 1.9 |
| 15% flipped | 0.21, 0.28, 0.35 | **0.26, 0.32, 0.43** | 2.2, 3.2, 3.9 |
| Permuted | −0.05, −0.01, 0.06 | **0.00, 0.00, 0.10** | 0.6, 1.2, 1.5 |

Our wrong guess was that a noisy generator has weak associations. It has random ones of full size. So the part of a batch's
contrasts that is orthogonal to the reference's measures its generator's noise, and nothing needs to be declared.

- `label_signal` adds that orthogonal length to the projection.
- The new `label_noise` combines two ratios, at first by their minimum: how much shorter the contrasts are, and how much more common the class is.

## Each change

Honest batches come from generators of 3,000 patients, with colluders vetoing. Poisons face thresholds that colluders raised.

| Change | Honest rejected: sepsis, diabetes, BRFSS, simulator | 15% flipped rejected, the same tables | Other effect |
|---|---|---|---|
| Orthogonal length times 0.8; `label_noise` with a floor of 1.8 | | 12, 12, 12 and **0** of 12 | Diabetes: 10 of 12 permuted batches rejected, not 12 |
| The orthogonal length's lower bound | 1, 0, 0 and **9** of 810 | | Sampling noise excuses nothing |
| Times 1; orthogonal energy counts three times in `label_noise`; odds times 1.3; floor 1.6 | 0 of 540 each | 30, 30, 30 and 29 of 30 | Diabetes: 30 of 30 permuted |

The simulator's prevalence is 15% and varies threefold between sites, so flips raise its odds by only 1.3 to 1.9.

At a prevalence of 0.5%, a reference has 200 events and often no significant contrast: 11 of 16 flipped batches were rejected.
Assuming a small contrast when the class is over eight times too common gave 16 of 16. The same world showed honest
`value_label` failures (3 of 32), such as 12 events in 3,026 rows between two bins that noise had emptied. A value's neighbors
now count as having at least a fifth of the prevalence: 0 of 32.

## The private label model undid part of it

The generator then gained a label model that is shrunk at small sites. Its associations *are* weak, so any simulated site with an
above-average prevalence failed `label_noise` after a refresh. Tuning on one generator was the mistake.

| `label_noise` | Honest rejected of 540: 3,000 patients, 8,000, epsilon 0.1 | Flips rejected, simulator |
|---|---|---|
| As above | 71, 36, 74 | 16 of 18 |
| Cube root of attenuation times the squared odds ratio; orthogonal energy counts seven times; floor 1.7 | 1, 0, 9 | 41 of 60 |
| **Floor 1.8** | 0, not run, 1 | 31 of 60 |

On the simulator the two overlap, and we preferred honest sites: when six of 60 sites flip 10% of their labels or
permute them all, the view loses 0.0002 and 0.0009 of AUC. A held-out set of 60 simulated
hospitals of 200,000 patients, at the floors and with the final generator, gave:

| Rejected | Outcome in 7% | In 0.5% |
|---|---|---|
| Honest, of 300 | 0 | 0 |
| Honest, 3,000 patients, of 300 | 1 | **7** |
| Honest, epsilon 0.1, of 300 | 0 | 1 |
| 15% flipped, of 60 | 60 | 60 |
| Permuted, of 60 | 60 | 0 |

All nine honest rejections were for `value_pair`, seven of them by generators that saw about 15 events.

## What a colluder gains

It can add random associations to permuted labels, or really train on 1,000 patients. Either gives a batch that an honest
small site could have published, so no screen can reject one and accept the other. It could already pass with 40% of the
signal. No check for triggers has any allowance, and the view has one vote for the site whatever it publishes.

Flips remain invisible where they neither raise a class's odds nor halve its contrasts, which is above a prevalence of about 15%.

## Copies of a row

20,000 copies of one row passed, because a dominant value is exempt from the exact-value checks. Counting duplicates rejects
honest narrow tables. `repeated_rows` instead divides the entropy that rows would have with independent columns by the entropy
that they have. Honest batches of four tables reach 1.09, one row gives 10, and the floor is 4. Copies of 10 or 100 rows
already failed the exact-value checks (96 of 96).
