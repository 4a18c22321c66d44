# A ward named `MO` is taken for the unit of an age

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An export had `Age,Unit`, with a third of the patients in the ward `MO`. It got `undeclared_unit`, and
`site check` and `site train` refused it. 0.5.0 accepted it.

**Cause.** `isEvidentAgeUnit` exempts only single letters and `DAY`.

**Fix.** In a field that may not be the age's own, such as `Unit`, a capitalized age unit of two or three letters without a conversion is `ignored_unit`, which fails
no command. `Months` is still `undeclared_unit`.

**Cost.** If `MO` does mean months, the age is read as years, as in 0.5.0, with only that issue. Set `unit_source` and `factors`.

**Tests.** `TestWardAfterAnAgeIsNoUndeclaredUnit`, `TestAmbiguousAgeUnitIsAccepted`.
