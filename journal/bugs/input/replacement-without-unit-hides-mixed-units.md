# A final result without a unit hides mixed units

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Half of 20,000 weights were in `kg`, in a column without a schema unit. The others had a preliminary result
of 154 `lb`, and a final one of 154 with an empty unit. The mean was 112 without an issue, and `site check` exited with
0. This is a regression from [omitting replaced results](corrected-unit-fails-check.md), before which it failed with
`mixed_units`. 0.5.0 compares no units.

**Cause.** `reportRemainingUnits` omits a replaced result even if its replacement states no unit.

**Fix.** Only a result that states a known unit removes the unit of one that it replaces from the comparison. No row or
`Losses` depends on it.

**Cost.** A result in `lb` that is corrected to kilograms without a unit fails `site check`.

**Test.** `TestReplacementWithoutAUnitKeepsMixedUnits`.
