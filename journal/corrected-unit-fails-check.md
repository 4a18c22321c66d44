# A corrected result's old unit fails the check

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** One weight of a column without a schema unit was entered in `lb`, and corrected to `kg` with the status `C`
and the same time. Every used value was in `kg`, but `site check` failed with `mixed_units` for all 20,000. `site train`
succeeded. This is a regression from [comparing units](mixed-units-in-one-column.md), which [the fix for
withdrawals](withdrawn-unit-fails-check.md) does not cover. 0.5.0 passes.

**Cause.** `reportRemainingUnits` omits withdrawn results, but not those that a correction replaces.

**Fix.** None yet.

**Test.** `TestUnitOfAReplacedResultIsNotMixed` is expected to fail.
