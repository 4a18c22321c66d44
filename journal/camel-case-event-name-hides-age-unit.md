# An event in a camel-case age name disables the refusal of months

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `age` had the source `AgeAtYearEnd`, and `AgeUnit` held `M` for half of 20,000 patients. 18 months became
18 years, reported only as `ignored_unit`, and `site check` and `site train` exited with 0. With `AgeAtIndex`, both
fail. This is a regression from [splitting camel-case names](camel-case-age-refused.md). 0.5.0 misreads it too.

**Cause.** `hasAgeUnitInName` takes the word `Year` anywhere in a name for the value's unit.

**Fix.** None yet.

**Test.** `TestYearOfAnEventInAnAgeNameIsNoUnit` is expected to fail.
