# The tabular screen rejects honest batches

**Found by** the evaluation and the independent check of 0.7.0 (a model): 0.8% of the batches, and 93% at one site. A tester of 0.8.0's
development (a model) then lost 20% with a numeric outcome that is zero unless another column is 1.

**Method.** For each batch that `attack screen` rejected, the failing finding was printed with its tallies. Site seeds 1 to 3, 1201 and 1202
chose the rules. Every rule reads only the batch, the reference and the shared effects, so nothing that a site declares.

| Cause | Example | Rule from cluster version 6 |
|---|---|---|
| Beside a decisive column, one slope overstates the reference's weak columns | 89 of 93 cheap stays in intensive care have many days; 29 were expected, but the other stays there have 96% | A subgroup is expected to reach its neighbors' highest rate |
| A women's or children's hospital lacks frequent values, and fails every batch. With three colluders, one failure can decide a panel | Married men are husbands | Frequent codes can be shared effects |
| A class count has 2% of the reference's budget, and divides every contrast | A share of 0.7% ± 0.7% | With over two classes, the features' totals refine it, to 0.3 times the noise |
| Noise in a rare category's weight makes only its rows of a high risk pure | 70 of 79 never-married rows with one education | A small subgroup with a fifth of one condition's rows counts as one column |
| Noise saturates a strong weight or step | 300 of 300 with a high capital gain | Observed odds are limited where the class is likely anyway, or the effect is shared |
| The chain gathers a rare category at a number's end | 146 of 153 rows of age 17 in one class have one country | An allowance of 4 |
| A triple was not compared with adjacent values or other classes, as a pair is | 29 of 31 rows, and 20 of 20 in other classes; it failed a window | It is |

The last two caused the blocked generators that were examined, so the window's own rule is unchanged. Thresholds, summaries and
stored references are unchanged too. Nodes and validators read the cluster version from the directory. A table gets the frequent effects as its
sites calibrate new generators.

## Result

[The results](../../../docs/results/defenses.md#screening-tabular-data) have the rates. 0.3% overall is met. **5% at each site is missed**, at 3 of 594 sites:
two with five outcomes (`label_subgroup`), and one on general health (`label_noise`, as before). The tester's script rejects 0 of 200 batches.
Seed 1301 led to two last changes: the odds ratio of a rare value's subgroup also faces `label_range`, and shared deficits have a limit. Before them it lost 23 batches.

**Cost.** Detection fell from 1,518 to 1,505 of the same 2,088 batches, most on Adult (334 to 323) and for partial triggers (69 to 64 of 108). That is within the
noise between runs, but it is a real loss. The baseline is this release under version 5's rules, not 0.7.0's generator. Each reference holds two sets of weights. Scoring was not timed.

## Wrong guesses and failed attempts

- The tester's cause, that a number's classes have other bounds in each batch, was not the one.
- Refined class counts with the old margin lost the half-flipped labels of 14 classes: 12 of 15 fell to 0. The old screen had found them through
  the same noise that rejected honest batches. The refined margin finds them by the rarest class's odds.
- Adult seemed to lose 60 of 522 detections. One colluder's clean generator had failed `value_pair`, which counted as 55 of them.
- An allowance of 8 at a number's end passed the trigger of `TestOutermostValueMayDifferMoreFromItsNeighbors`.
- A limit on the odds only above an expected rate of 60% left one Adult site at 100%: exemptions are lower bounds.

## Still open

- Noise can give one rare category the same class in 56 of 63 rows. One tuning site lost 5 of 20 batches so. That is exactly a trigger in 0.3%, so the remedy is in the generator.
- Before the last rules, one generator of 27 failed `value_label` in every batch on race, and one failed its window on relationship. Their fits were
  not kept, and later seeds did not repeat it. No rule addresses it. A step on a single level of a tail is the suspect.
- Color textures have real interactions in thousands of rows, which a reference cannot express. A quarter of the generators still exceed a floor, and depend
  on calibration (`TestHonestGeneratorsOfFewTexturesPass`).

**Tests.** `TestPanelsRejectFewHonestBatches` is the seeded rate. `honest_patterns_test.go` has each rule, under both cluster versions.
