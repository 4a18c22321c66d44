# Records outside a course refused the export

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** Results from before admission counted as lost rows, and no setting dropped them.

**Cause.** A discarded time could not be told from a missing one.

**Fix.** Each row has a scope. Those before the start, after the last time, or of another or no stay add to no count of
faults. A patient without a step inside still counts as unusable. An event without a stay, at a time inside the course,
stays a fault.

**Tests.** `TestRecordsOutsideACourseAreReportedButNotLost`, `TestCheckSeesEveryStepAndRule`.
