# The last word of an event's name is taken for the unit of an age

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** For a unitless column with a `max` of 110, the header `age_at_index_day (years)` failed with `unit "years"
has no known conversion to ""`. The reference says that `age_at_*` expects years. 0.5.0 read it.

**Cause.** `inferAgeUnit` tries the name's last word first, also if it is singular.

**Fix.** An `age_at_*` column with a `max` of at most 150 also accepts years if its name ends in a singular unit, or in a
number and a unit. Expecting only years would refuse `age_at_onset_month (months)`. The error names the expected unit.

**Limit.** Such a column accepts both units without conversion or an issue, as in 0.5.0.

**Tests.** `TestAgeAtANamedDayAcceptsYears`, `TestAmbiguousAgeUnitIsAccepted`.
`TestAgeAtANamedDayHasOneUnit` shows the limit, and is expected to fail. Both units in one export are reported as `mixed_units`.
