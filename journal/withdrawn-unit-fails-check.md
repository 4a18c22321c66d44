# A withdrawn result's unit fails the check

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** One weight of a column without a schema unit was entered in `lb`, withdrawn, and entered again in `kg`. Every used value was in
`kg`, but `site check` failed with `mixed_units` for all 6,000. `site train` succeeded. This is a regression from [comparing
units](mixed-units-in-one-column.md), which names it as a cost; 0.5.0 passes.

**Cause.** `reportMixedUnits` runs before `applyWithdrawals`, and counts the cells that differ from the first unit.

**Fix.** None yet.

**Test.** `TestUnitOfAWithdrawnResultIsNotMixed` is expected to fail.
