# One start date counted as two stays

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** An admission time with and without seconds omitted the patient.

**Cause.** Stays and groups compared dates as text.

**Fix.** The start and the time of a course are keys by their parsed instant. Each is parsed once for a run of equal
cells, which made a long file with dates faster.

**Tests.** `TestStepHasItsEarliestValueInAnyOrderOfRecords`.
