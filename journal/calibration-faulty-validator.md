# A calibration that withstands the colluders and one faulty validator

## Problem

A calibration kept the median of 2*c* + 1 scores. Colluders who report huge statistics, and one honest validator with swapped
labels, were then a majority. In a table of few validators that held for every site's calibration, and the thresholds
of the odds ratios became a multiple of the faulty score. [Ceilings](bugs/screening/ceiling-rejects-honest-table.md) cannot help,
because an honest table's odds ratios have no limit.

## Options

| Option | Colluders and a faulty validator raise a threshold | Colluders alone hold it at the floor | A small honest table with decisive columns |
|---|---|---|---|
| The median of 2*c* + 1 | Yes | No | Works |
| Floors until there are 2*c* + 3 validators | No | No | Every batch is rejected, even without colluders |
| Always the score below the median | No | Yes, at any size | Works |
| **The lower median of 2*c* + 2; the score below the median if only 2*c* + 1 exist** | No | Only with 2*c* + 1 validators | Works |

The remaining case cannot be removed. Of 2*c* + 1 scores, *c* + 1 high and *c* low are what both attacks produce. A low
threshold rejects honest batches visibly, while a high one admits poison silently, so we take the low one.

The policy of a release records the rule, so stored trails verify unchanged. The cost is one more score for each calibration batch.
Calibrations from before cluster version 5 stay until their site's next generator.
