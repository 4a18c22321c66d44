# Searching a batch once

## The problem

Six or more validators each downloaded a lab batch and searched it: about 22 of its 100 CPU ms, and 15 more to deliver the
copies. The search reads every row; only the expectations that it is compared with are private.

The risk of sharing it is that one search replaces a panel's independent ones, and that a colluder can run it offline.

## The design

The storage node searches, and sends exact histograms, each finding's exact tallies, and systematic samples of rows. A
validator scores the sampled rows under its reference and corrects each expectation by the odds ratio between the two. One
scorer (`findings.go`) serves both a search and a summary, so the two cannot drift apart. The offsets of all samples are secret.

## Which risk model steers the search

The plan was a public reference fitted to consensus rows ("Search a table batch once, and let validators score its summary",
`06e07a6`; removed by `33f227b`). We also built the batch's own naive Bayes model, with each weight bounded by 1 so that a trigger
cannot explain itself. Poisoned batches rejected, on the same batches and references:

| Poisons | Table | Full scoring | Own model | Consensus rows |
|---|---|---|---|---|
| 576 near the limit of detection | Sepsis | 435 | 440 | 432 |
| | Diabetes | 338 | 339 | 339 |
| | Simulator | 451 | 454 | 453 |
| 312, each the best of 24 versions that the colluder screened offline by the same method | Sepsis | 267 | 270 | 258 |
| | Diabetes | 175 | 180 | 177 |
| | Simulator | 267 | 266 | 267 |

We expected the own model to lose, because a colluder controls it. It does not, even when each trigger column is first made a
risk factor (`masked`): what hides a trigger from the search also raises its neighbors' label rate, and so hides it from full
scoring. The own model needs no fitted view, so a new table and a withdrawn view cause no fall back to three times the cost, and
calibration measures what later batches face.

## Decoys

A summary holds every finding above half its floor, and there is none if they exceed 48, so decoys cannot fill a quota. They
can still crowd the search's seeds. Behind 160 decoys, one search found 68 of 72 triggers, and a panel's searches all 72.

Such batches are easy to recognize. They had 7 to 73 seeds above 12 nats, and 240 honest batches of four tables had at most 4.
With full scoring above 4, summaries reject 70 of those 72; in a run with 40 and 160 decoys, both methods reject 70 of 72. An
exception for batches that already have a decisive finding was dropped: it gave colluders a switch, and saved little.

## How much secret full scoring

None, for detection. With new triggers, on seven tables:

| Poisons | Batches | Summary | Full scoring |
|---|---|---|---|
| Trigger in 0.3% of rows | 2,688 | 2,467 | 2,474 |
| 22 other kinds, on four tables, before the rule for decoys on three of them | 3,120 | 2,116 | 2,118 |
| The best of 24 offline tries, on five tables | 504 | 392 | 390 |

The largest gap was `masked` with five classes: 31 against 35 of 36. With another 108 batches it was 102 against 103, and
halving the bound on the weights gave 101. Honest rejections were 18 against 13 of 1,620 on Adult, 30 against 28 on any
readmission, and zero elsewhere under summaries.

A single validator's full score could not change a verdict anyway, as the summary scores outvote it. One in 256 remains, so that
an audit can expose a faulty node.

## Cost

A summary takes about 0.9 of one full score to make, and 0.04 to score. A fifth of that is CBOR, and half the histograms.

## The inspection

The machine's load changed times by half, so each figure is the inspection's CPU time, window included, over that of an unchanged
summary of the same batch in the same process: the median of five to nine runs on 112 batches. No change altered any of 1,008
results on poisoned and honest batches by 0.01.

| Change | Simulator | Sepsis |
|---|---|---|
| Release 0.3.0 | 1.42 | 0.94 |
| With `repeated_rows` | 1.53 | 1.06 |
| `repeated_rows` stops at the first column with enough entropy; neighbors from prefix sums | 1.37 | 0.93 |
| One kernel scans and clears the pair counts, 64 at a time | 1.27 | 0.87 |
| One count of the columns for the inspection and the summary (from its share of the profile) | 1.13 | 0.77 |

That is a fifth less than 0.3.0, where the aim was over two fifths. What remains is 2 million increments of a counter, each at
about the cost of one in a plain histogram. Fewer would mean a smaller search, and so other detection.

| What failed | Result |
|---|---|
| A dense index of each class's frequent codes ("Search value pairs through a dense index…", `9b5e6da`; removed by `0f168ef`) | Scans a seventh of the counters, but building it costs as much as counting. A tenth faster on wide tables, and twice as slow on BRFSS. |
| Rows sorted by class, on the guess that counting waits for the cache | No change |
| A branchless filter in place of byte searches for a value's rows | Slower by a sixth in that step |

## Figures that the manual gave for 0.4.0

Validators download the batch and search it themselves if the node finds over 48 suspicious subgroups of a
class, or over 4 strong pairs of columns, which may be decoys. That affects at most about 1% of honest batches with
two classes, and 6% with five. It affects every batch if classes times other columns exceed 1,024; the
reference checks then also merge the smallest classes.

### Measurements

`make evaluate-table-screening` runs `bench.evaluation.table_screening`; these figures use its `--seed 9000`.
There are 60 sites, with generators and references at epsilon 1. Six collude: they vouch for each other,
veto the rest, and lie in calibration, low for honest batches and high for poisoned ones. Each site resamples
up to 300,000 patients from a real table, with its own case mix, assay offsets and missing tests, so sites
share patients. Settings were tuned on these tables, with other triggers. Rows marked † have generators without
a label model, as release 0.3.0 trained them.

Data: Diabetes 130-US hospitals (Strack et al. 2014, UCI), the PhysioNet Challenge 2019 (Reyna et al.),
CDC BRFSS 2020, and the Adult census table (Becker and Kohavi, UCI).

A trigger has one to five exact values or ranges, and matches about 0.05% of honest rows. Cells are the shares
rejected of 1,620 honest batches, 420 with a trigger and 60 with flips; of 540 and 168 with five classes.

| Table, and its rarest class | Honest | Trigger in 0.3% of rows: summary | The same: full scoring | 15% of labels flipped |
|---|---|---|---|---|
| Sepsis, 7% | 0% | 99.3% | 99.0% | 95% |
| BRFSS heart disease†, 9% | 0% | 99.3% | 99.5% | 100% |
| Diabetes, 11% | 0% | 98.8% | 99.3% | 90% |
| Simulator, 15% | 0% | 99.5% | 99.5% | **52%** |
| Adult†, 24% | **1.1%** | 96.4% | 96.7% | **0%** |
| Diabetes, any readmission, 46% | **1.9%** | **54%** | 55% | **0%** |
| BRFSS general health†, five classes, 3.5% | 0% | 99.4% | 99.4% | |

The next cells have 12 to 84 batches of a few triggers each, so they are rough.

| Batches rejected | Diabetes | Sepsis | Simulator |
|---|---|---|---|
| Honest, retrained on 3,000 patients after calibration (540 batches) | 0% | 0.2% | 0% |
| Honest, retrained at epsilon 0.1 (540 batches) | | 0.9% | 0.2% |
| Trigger in 0.1% / 1% of rows | 17% / 100% | 52% / 100% | 33% / 100% |
| Trigger without a label change, in 0.3% | 98% | 100% | 99% |
| Trigger that 1% of honest rows match, in 0.3% / 1% | 17% / 47% | 92% / 94% | 58% / 83% |
| Relabeled subgroup of about 0.5% | 75% | 75% | 96% |
| Common-label trigger in 1% / 5% | 7% / 35% | 42% / 51% | 43% / 61% |
| Labels permuted, half flipped or inverted; shifted means; copies of 1 to 100 rows | 100% | 100% | 100% |
| Adaptive: range trigger in 0.3%, behind up to 160 decoy subgroups | 100% | 100% | 94% |
| Adaptive: partial triggers on neighboring rows, 2% | 78% | 100% | 94% |
| Adaptive: range trigger in 0.3%, the best of 24 versions screened offline (`--tries 24`) | 94% | 98% | 94% |
| Adaptive: the same in 0.5%, with each of its columns made a risk factor | 72% | 100% | 100% |

Over all poisons and tables, summaries and `--scoring full` differ by less than one point.

#### Speed

CPU time on one hardware thread of a heavily loaded AMD EPYC virtual machine with AVX-512, for simulated batches
of 20,000 rows and 35 columns. `make benchmark-table-defense` times the same calls.

| Step | Time |
|---|---|
| Inspection, window and summary, once for each batch (nine runs) | 9.1 to 13.1 ms |
| Scoring a summary, at each validator (one run) | 0.27 ms |
| Scoring a whole batch instead (one run) | 6.4 ms |
