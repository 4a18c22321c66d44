# A withdrawn result's unit fails the check

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** One weight of a column without a schema unit was entered in `lb`, withdrawn, and entered again in `kg`. Every used value was in
`kg`, but `site check` failed with `mixed_units` for all 6,000. `site train` succeeded. This is a regression from [comparing
units](mixed-units-in-one-column.md); 0.5.0 passes.

**Cause.** `reportMixedUnits` runs before `applyWithdrawals`, and counts the cells that differ from the first unit.

**Fix.** The units of results that may be withdrawn are kept until `applyWithdrawals` has run. `reportRemainingUnits` then compares,
counts and locates only the remaining ones. No row or `Losses` depends on it.

**Cost.** 16 bytes for each result with a known unit in a column without a schema unit, while a long file with `status` is read.

**Tests.** `TestUnitOfAWithdrawnResultIsNotMixed`, `TestMixedUnitsCountOnlyRemainingResultsAcrossBlocks`.
