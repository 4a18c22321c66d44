# `Mos` in the field `age_unit` is taken for a ward

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With the header `pt_age,age_unit` and `source: pt_age`, an age of 18 `Mos` was read as 18 years. The issue was `ignored_unit`,
and `site check` and `site train` exited with 0. The reference says `undeclared_unit`, which both commands refuse. They did so before
[wards were exempted](ward-read-as-age-unit.md), and still do for `mos`. 0.5.0 misreads the age too.

**Cause.** `getUnit` calls `isAgeUnitOrWard` for any unapplied field that is not a likely unit, even if its name says that it is an age's unit.

**Fix.** None yet.

**Test.** `TestAgeUnitFieldHoldsNoWard` is expected to fail.
