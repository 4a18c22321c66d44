# The input check read only each patient's first cell

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** A column in which 9 of 10 steps were in degrees Fahrenheit passed.

**Cause.** Counting one cell was the simplest way to bound a patient's influence. The count of mixed units had the same
fault.

**Fix.** A patient adds their share of misread cells, which is at most 1, and is classified by most cells. One who has
several unconverted units counts as mixed. The first row still counts too.

**Rejected.** Counting a patient with any misread cell: at 1% of outliers and 72 steps, that is half of a correct
export.

**Tests.** `TestCheckSeesEveryStepAndRule`, `TestAddedPatientChangesNoOtherCourseOrDerivedCellAndEachScoreByAtMostOne`.
