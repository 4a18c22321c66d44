# A visit number in an age's name refuses the export

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `age` had the source `age_at_visit1_years`, and `age_unit` held `M` or `Y` for the field `reported_age`.
`site check` failed with `undeclared_unit`, and `site train` refused. Both pass with `age_at_visit_years`, and in 0.5.0.
This is a regression from [excluding events from age names](camel-case-event-name-hides-age-unit.md), which names a
similar cost.

**Cause.** `eventTimePattern` takes any digit before `years` for a duration, even the last character of a word.

**Fix.** None yet. Setting `unit: years` avoids the refusal.

**Rejected.** Exempting a digit that ends a word. `age_at_followup30_days` and `AgeAtFollowup5Years` have the same form,
and their months would be read as years.

**Test.** `TestAgeInYearsAtANumberedVisitIsAccepted` is expected to fail.
