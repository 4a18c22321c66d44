# An unchanged survival export was refused as a refresh

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** Its censored class seemed to have shrunk.

**Cause.** The check counted classes before censoring at the last time, and the previous fit had counted them after it.

**Fix.** Both count the arranged courses.

**Tests.** `TestClassesOfACourseAreCountedAfterCensoring`.
