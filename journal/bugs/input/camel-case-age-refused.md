# An age with a unit in its camel-case name is refused

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `age` had the source `AgeInYearsAtVisit` or `AgeYear`, and `age_unit` held `Y`, `M` or `D` for another field. `site check`
failed with `undeclared_unit`, and `site train` refused. `age_in_years_at_visit` passes. The reference exempts a name that has its own unit.
This is a regression from [reading `M` as a unit](age-unit-field-read-as-ward.md); 0.5.0 is correct.

**Cause.** `ageUnitNamePattern` does not take a change of case for a word boundary.

**Fix.** `hasAgeUnitInName` also matches the name after splitting it at each change from lower to upper case.

**Cost.** Names such as `AgeAtIndexYear` were exempt too, until [a later fix](camel-case-event-name-hides-age-unit.md).

**Test.** `TestAgeWithAUnitInItsCamelCaseNameIsAccepted`.
