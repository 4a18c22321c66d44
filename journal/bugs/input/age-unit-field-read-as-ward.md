# `Mos` in the field `age_unit` is taken for a ward

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With the header `pt_age,age_unit` and `source: pt_age`, an age of 18 `Mos` was read as 18 years. The issue was `ignored_unit`,
and `site check` and `site train` exited with 0. The reference says `undeclared_unit`, which both commands refuse. They did so before
[wards were exempted](ward-read-as-age-unit.md), and still do for `mos`. 0.5.0 misreads the age too.

**Cause.** `getUnit` called `isAgeUnitOrWard` for any unapplied field that is not a likely unit, even if its name says that it is an age's unit.

**Fix.** `findIgnoredField` distinguishes a field that has the age's name from one named `Unit`. In the former, every spelling of
another unit of time is `undeclared_unit`. That includes `M`, `d` and `DAY`, which were ignored without an issue. The rule is
unchanged if the source's name states a unit, as `age_years` does, because the field then describes the original value.

**Cost.** An age that is already in years, beside an `age_unit` of the original value, needs `unit: years`, as it did for `mos`.

**Test.** `TestAgeUnitFieldHoldsNoWard`.
