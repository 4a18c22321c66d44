# The last word of an event's name is taken for the unit of an age

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** For a unitless column with a `max` of 110, the header `age_at_index_day (years)` failed with `unit "years"
has no known conversion to ""`. The reference says that `age_at_*` expects years. 0.5.0 read it.

**Cause.** `inferAgeUnit` tries the name's last word first, also if it is singular.

**Possible fix.** Take only a plural or an abbreviation for a unit in a name, and name the expected unit in the error.

**Test.** `TestAgeAtANamedDayAcceptsYears`.
