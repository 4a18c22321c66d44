# A corrected result's old unit fails the check

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** One weight of a column without a schema unit was entered in `lb`, and corrected to `kg` with the status `C`
and the same time. Every used value was in `kg`, but `site check` failed with `mixed_units` for all 20,000. `site train`
succeeded. This is a regression from [comparing units](mixed-units-in-one-column.md), which [the fix for
withdrawals](withdrawn-unit-fails-check.md) does not cover. 0.5.0 passes.

**Cause.** `reportRemainingUnits` omits withdrawn results, but not those that a correction replaces.

**Fix.** It also omits a result if a remaining one of the same row, test and minute has a higher status. That covers a
preliminary result beside its final one. No row or `Losses` depends on it.

**Cost.** Two passes over the results, and a map entry for each corrected or preliminary one, if a column without a
schema unit has units in a long file with `status`.

**Test.** `TestUnitOfAReplacedResultIsNotMixed`.
