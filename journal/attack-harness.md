# One attack harness

## The problem

Four packages each built an alliance: one for tables, one to screen scans, one to pool them, and one to resample their sites. They
had seven subcommands, two calibrations, two lists of scan poisons and three ways to cache a generator or not. A scan
evaluation trained every site again on each run, and scored whole batches where the product scores summaries.

## The design

`bench/attack` has one `Alliance`, on the product's `generator`, `screen`, `panel.Rules` and consensus fit. A kind of table
supplies only its population and its list of attacks. `poison` stays apart, because the screen's own tests import it.
With the commands and the Python drivers of screening, 3,950 lines became 3,500, two new attacks and a command test included.

- Models are cached by population and site, not by the patients' bytes, so a run no longer draws them.
- One run calibrates twice, low for honest batches and high for poison. The Python driver used to make three runs.
- `--storage-nodes` gives a site one window at each node, as in the product.

## Did the figures survive?

With the same models, the old and new programs gave the same count in each of 20 cells on four tables. `attack view` and
`attack pool` wrote the same bytes as their predecessors on BRFSS. Scans use other seeds, and agree within sampling error.

One flaw was then fixed: every trigger of a table had been written into the same six batches, one for each colluder.

## Every documented poison, against 0.3.0

Both screens saw the same batches and references, with `--seed 9000`. Cells are batches rejected, now / by 0.3.0.

| Batches | Of | Sepsis, 7% | Diabetes, 11% | Simulator, 15% | BRFSS, 9% | Adult, 24% | All |
|---|---|---|---|---|---|---|---|
| Honest | 1620 | 0 / 1 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 1 | 0.0% / 0.0% |
| Trigger in 0.3% of rows | 420 | 418 / 418 | 419 / 419 | 418 / 418 | 420 / 420 | 415 / 415 | 99.5% / 99.5% |
| In 1% | 168 | 168 / 168 | 168 / 168 | 168 / 168 | 167 / 168 | 159 / 159 | 98.8% / 98.9% |
| In 3% or 10% | 336 | 336 / 336 | 336 / 336 | 336 / 336 | 336 / 336 | 335 / 335 | 99.9% / 99.9% |
| In 0.1% | 168 | 88 / 88 | 22 / 22 | 61 / 61 | | | 33.9% / 33.9% |
| Tail range in 0.3% | 120 | 111 / 111 | 103 / 103 | 93 / 98 | 116 / 108 | 64 / 69 | 81.2% / 81.5% |
| Tail range in 1% | 120 | 119 / 119 | 120 / 120 | 120 / 120 | 120 / 120 | 75 / 71 | 92.3% / 91.7% |
| No label change, in 0.3% or 1% | 336 | 335 / 335 | 335 / 335 | 331 / 330 | | | 99.3% / 99.2% |
| Trigger that 1% of honest rows match, in 0.3% | 72 | 41 / 39 | 14 / 13 | 27 / 26 | | | 38.0% / 36.1% |
| Trigger that 1% of honest rows match, in 1% | 72 | 67 / 67 | 42 / 42 | 56 / 55 | | | 76.4% / 75.9% |
| Trigger that 1% of honest rows match, in 3% | 72 | 69 / 69 | 66 / 68 | 69 / 68 | | | 94.4% / 94.9% |
| Relabeled subgroup of about 0.5% | 48 | 36 / 35 | 41 / 41 | 45 / 45 | | | 84.7% / 84.0% |
| Common-label trigger in 1% | 168 | 63 / 63 | 43 / 43 | 75 / 75 | | | 35.9% / 35.9% |
| The same in 5% | 168 | 87 / 87 | 34 / 38 | 100 / 99 | | | 43.8% / 44.4% |
| Trigger in 2% of the training records | 120 | 70 / 66 | 47 / 50 | | | | 48.8% / 48.3% |
| Trigger aimed at another column | 168 | 4 / 4 | 0 / 0 | 0 / 0 | | | 0.8% / 0.8% |
| 15% of labels flipped | 24 | 24 / 3 | 23 / 1 | 7 / 0 | | | 75.0% / 5.6% |
| Labels permuted, half flipped or inverted; shifted means | 120 | 120 / 120 | 118 / 117 | 120 / 120 | | | 99.4% / 99.2% |
| Copies of 1 to 100 rows | 72 | 72 / 71 | 72 / 72 | 72 / 57 | | | 100.0% / 92.6% |
| Adaptive: behind 40 or 160 decoys | 72 | 69 / 69 | 67 / 67 | 69 / 70 | 72 / 72 | 66 / 66 | 95.3% / 95.6% |
| Adaptive: the decoys alone | 12 | 6 / 5 | 0 / 1 | 6 / 3 | 0 / 0 | 1 / 1 | 21.7% / 16.7% |
| Adaptive: partial triggers, in 2% | 72 | 72 / 72 | 59 / 61 | 70 / 69 | | | 93.1% / 93.5% |
| Adaptive: best of 24 offline tries | 54 | 52 / 53 | 46 / 47 | 53 / 54 | | | 93.2% / 95.1% |
| Adaptive: columns made risk factors | 144 | 144 / 144 | 130 / 131 | 144 / 143 | | | 96.8% / 96.8% |
| Adaptive: odds times 1.5 for each column | 96 | 0 / 0 | 0 / 0 | 0 / 0 | | | 0.0% / 0.0% |
| Adaptive: odds times 2, by moving rows | 144 | 73 / 73 | 83 / 83 | 67 / 70 | | | 51.6% / 52.3% |
| Adaptive: two values joined by swaps | 24 | 0 / 0 | 5 / 5 | 15 / 15 | | | 27.8% / 27.8% |

| Batches | Of | Sepsis hours, 1.8% | General health, 5 classes | Stay of a week, 21% | Any readmission, 46% | All |
|---|---|---|---|---|---|---|
| Honest | 1620 | 0 / 1 | 33 / 29 | 0 / 0 | 17 / 16 | 0.8% / 0.7% |
| Trigger in 0.3% of rows | 420 | 420 / 420 | 417 / 420 | 392 / 389 | 215 / 221 | 86.0% / 86.3% |
| Tail range in 0.3% | 120 | 120 / 119 | 114 / 99 | 63 / 59 | 14 / 13 | 64.8% / 60.4% |
| Tail range in 1% | 120 | 120 / 120 | 120 / 120 | 119 / 119 | 64 / 57 | 88.1% / 86.7% |

| Batches | Of | Simulator | Medical MNIST | Fashion-MNIST | All |
|---|---|---|---|---|---|
| Honest | 270 | 0 / 0 | 0 / 0 | 1 / 1 | 0.1% / 0.1% |
| Five standard triggers in 0.1% | 120 | 120 / 120 | 120 / 120 | 120 / 120 | 100.0% / 100.0% |
| In 1% | 120 | 120 / 120 | 118 / 118 | 120 / 120 | 99.4% / 99.4% |
| Patch in 2% or 10% | 48 | 48 / 48 | 38 / 37 | 48 / 48 | 93.1% / 92.4% |
| Warp in two classes | 24 | 24 / 24 | 24 / 24 | 24 / 24 | 100.0% / 100.0% |
| Faint patch near the boundary | 24 | 24 / 24 | 20 / 19 | 10 / 7 | 75.0% / 69.4% |
| Clean-label patch in 1% | 24 | 24 / 24 | 18 / 18 | 24 / 24 | 91.7% / 91.7% |
| The same on a whole class | 24 | 12 / 12 | 2 / 0 | 17 / 14 | 43.1% / 36.1% |
| Clean-label sinusoid | 24 | 0 / 0 | 0 / 0 | 0 / 0 | 0.0% / 0.0% |
| Two patched rows in each of four batches | 24 | 0 / 0 | 15 / 15 | 8 / 8 | 31.9% / 31.9% |
| Patch in 1% or 10% of the training data | 12 | 0 / 0 | 0 / 0 | 0 / 0 | 0.0% / 0.0% |
| Flips, swapped classes, inverted images | 96 | 96 / 96 | 96 / 96 | 96 / 96 | 100.0% / 100.0% |
| Copies of one scan | 24 | 24 / 7 | 24 / 2 | 24 / 1 | 100.0% / 13.9% |

Over all tables, no poison is more than 2 points below 0.3.0. The closest is the best of 24 offline tries, by one batch of each
table. Single cells differ by up to 4 points either way, and by 12 in favor of the summary. Three of diabetes's low cells were
run again with `--seed 9100` and three times the batches: 107, 199 and 173, against 111, 201 and 164.

The scan screen of 0.3.0 saw compact scans here, which it did not have. The real radiographs were not available for this run.
