# A ward named `MO` is taken for the unit of an age

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An export had `Age,Unit`, with a third of the patients in the ward `MO`. It got `undeclared_unit`, and
`site check` and `site train` refused it. 0.5.0 accepted it.

**Cause.** `isEvidentAgeUnit` exempts only single letters and `DAY`.

**Possible fix.** In a field named `Unit`, treat abbreviations in capitals as possible wards.

**Test.** `TestWardAfterAnAgeIsNoUndeclaredUnit`.
