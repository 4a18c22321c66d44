# A field's name still gave a course the wrong unit of time

Found by a tester of the fixes for 0.8.0 (a model).

**How it showed.** Days in `time_from_t0_days` trained as hours, as in 0.7.0. Hours in `first_two_days_offset` were multiplied by 24.

**Cause.** The digit of `t0` counted as the number in `28_day`, which hides the unit after it. An ordinal made a unit doubtful only
directly before it.

**Fix.** A number after a single letter belongs to that letter, and an ordinal among the two preceding words makes the unit doubtful.
A name is only evidence, so other names can still mislead; `unit` in the mapping decides.

**Test.** `TestDoubtfulWordInANameDoesNotConvertTheTime`.
