# A record before the start replaced the first step

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** A result from 11 days before admission was hour 0's.

**Cause.** A negative time was clamped like any number.

**Fix.** Such a record is out of scope, and reported as `early_step`. An explicit `out_of_range: clamp` still keeps it,
after the records of step 0.

**Tests.** `TestRecordsOutsideACourseAreReportedButNotLost`.
