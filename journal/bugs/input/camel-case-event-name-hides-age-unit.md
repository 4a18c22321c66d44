# An event in a camel-case age name disables the refusal of months

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `age` had the source `AgeAtYearEnd`, and `AgeUnit` held `M` for half of 20,000 patients. 18 months became
18 years, reported only as `ignored_unit`, and `site check` and `site train` exited with 0. With `AgeAtIndex`, both
fail. This is a regression from [splitting camel-case names](camel-case-age-refused.md). 0.5.0 misreads it too.

**Cause.** `hasAgeUnitInName` takes the word `Year` anywhere in a name for the value's unit.

**Fix.** A name is exempt only if its unit cannot belong to an event. A singular unit must directly follow `age`, and
end the name or precede `at`. A plural one must not follow a number or `at`, or precede `end` or `start`. Other names
keep their values, and get `undeclared_unit`. `age_at_year_end` and `age_at_30_days` had the same bug.

**Cost.** A source such as `age_at_dx_yr` needs `unit: years` if `age_unit` holds months for another field.

**Test.** `TestYearOfAnEventInAnAgeNameIsNoUnit`.
