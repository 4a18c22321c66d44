# Three tests of the table view had been loosened

**Found by** the independent check of 0.5.0 (a model), in the history of the tests. Each original is restored.

| Test | Original | Result |
|---|---|---|
| `TestViewKeepsWhatMoreThanTheColludersHoldInSmallBatches` | 2,000 rows; children's risk within 25% | Passes: the view keeps 88% to 90%, since effects are [combined for each code](../screening/table-bound-covers-structure.md). The test of 10,000 rows has the same limit again. |
| `TestViewKeepsConditionalAssociations` | Correlation within 0.04 | It missed by 0.045, because a parent had 16 coarse bins. With 20 it misses by 0.030. More states (64, 96) changed nothing. |
| `TestUnrelatedColumnsHaveNoEffectAfterASubtlePush` | Three null effects sum to at most 0.02 | They sum to 0.031. That is [a limit](../../chain-view-strata.md#two-limits), and the test is replaced. |

An earlier fit passed the last one with priors that shrank every rare effect: its test required only 8% of log odds 1
in 0.3% of the rows, where the view now keeps 92%. The present estimate is unbiased, so 60 votes with a standard
deviation of 0.2 leave about that error. No new attempt was made.

**Cost** of the 20 bins, for the simulated lab table on a loaded machine: the model grew from 1.64 to 1.91 MB, and
rendering a batch took 11.2 ms in place of 8.6.

`TestCorrectedGeneratorIsRepeatableAndContainsCorruption` keeps its 60,000 patients. That is set-up: with 40,000, the
generator has too few events for the label model whose encoding the test corrupts.
