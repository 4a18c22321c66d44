# One patient's cell failed the check as a row of units

**Found by** an independent tester (a model).

**Symptom.** `D` or `s/d` in a numeric column failed `site check` with `unit_row`. 0.5.0 reported an unreadable number.

**Cause.** Any cell that parsed as another unit counted, wherever it was.

**Fix.** The record must have no readable cell, and precede the readable records of its block or lack a patient ID. Both
issues make the cell missing and misread, so other records affect only the local report.

**Tests.** `TestCellOfAPatientIsNoRowOfUnits`.
