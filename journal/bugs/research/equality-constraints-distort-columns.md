# Constraints that state a derived column removed half of a test's results

**Found by** the independent check of 0.7.0 (a model). With `lactate IS NULL OR lactate_last = lactate`, 16% of the view's rows had a lactate in place of 30%, and
0.5% of those were above 4 in place of 3.7%.

**Cause.** A drawn row rarely satisfies an equality of numbers, but passes if a cell is missing. So rejection selected for missing cells and common levels,
and the compensation of shares stalled at its limit of 5% valid rows.

**Fix.** After a fit, a sample shows which constraints leave a number at most a sixteenth of its levels. The model stores them, and each row that breaks one gets the nearest
level that passes, before its outcomes are drawn. The view now has 0.97 times the real share of lactates, and 1.02 times that above 4.

| Choice of the number to solve for | Result |
|---|---|
| The last one drawn | Not built. A small difference of two large numbers would get the errors of both. |
| The one whose distribution changes in the fewest rows | It was a toss-up between `lactate` and `lactate_last`; the first gave 1.46 times the share above 4. |
| **The same, relative to its observed cells** | Kept |

**Cost.** Generators and models with equations have format version 4, so tabular views are not refitted until the cluster has version 6.

**Not done.** The compensation still reports no remaining divergence. Equalities that `AND` joins were [solved later](joined-equalities-favor-missing-cells.md).

**Test.** `TestEqualityConstraintsKeepTheMissingShareAndTheSpreadOfEachColumn`, in which one column had kept 2% of its cells. Its first version
limited the standard deviation of a lognormal's values to 15%. That is 1.0 to 1.3 times the true one with the constraints, and 0.9 to 1.2 without, so it now limits that of the codes to 7%.
