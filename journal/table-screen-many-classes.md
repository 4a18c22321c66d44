# Bounding the cost of a label with many values

## The problem

Scoring ran one subgroup search for each class, and a search counts all pairs of bins. A schema may have 128
columns and 255 classes, and a batch 100,000 rows. A panel stops expecting a score 15 s after its timeout.

## Options

| Option | Result |
|---|---|
| Search only some classes | Not built: a publisher could aim at another class, or retry until its class is skipped |
| Fewer bins in wide tables | Not built: it would hide rare categories from the search of two-class labels too |
| **Merge the smallest classes into groups** | A trigger is as pure in its group as in its class. With 8 equal groups, the prevalence is 12.5%, as on diabetes. |
| **Thin the sample of a large, wide batch** | The sample only proposes pairs, and stays as large as a default batch's |

There are at most 1,024 searches divided by the number of features: 8 for the widest schema, and 30 for 35 columns.
Groups follow the reference's noisy class counts, so they need no new stored data.

## Result

Seconds for one score, on one thread of a loaded machine with AVX-512. Rows are uniform, and each time is one run.

| Columns | Classes | Rows | Release 0.2.0 | Groups | And thinning |
|---|---|---|---|---|---|
| 35 numbers | 255 | 20,000 | 0.38 | 0.06 | 0.07 |
| 128 numbers | 255 | 20,000 | 2.9 | 0.15 | 0.12 |
| 128 numbers | 255 | 100,000 | 5.6 | 0.59 | 0.30 |
| 128 of 24 categories | 255 | 20,000 | 10.6 | 0.93 | 0.71 |
| 128 of 24 categories | 255 | 100,000 | 20.6 | 3.5 | 0.77 |
| 128 of 24 categories | 2 | 100,000 | 2.0 | 2.1 | 0.27 |

The slowest input found took 2.1 s. Its columns were noisy copies of two that together decide the label. The inspection
already had a budget: at most 0.45 s, and 2.2 s more for a batch that fills several windows.

The price: moving labels between two classes of one group changes no reference check. Only the exact-value checks, which
keep every class apart, can see it.
