# `missing` applied to the wrong things

**Found by** the independent check of 0.5.0 (a model), in the input cases.

**Symptom.** `missing: [0]` erased every same-day stay. A listed placeholder was still read as a birth date, a visit, a
patient ID, or, with a unit or a thousands separator, a measurement.

**Cause and fix.** Only the cell encoder knew the list, and it also encodes durations. The list now applies to every
field that is read, and to no computed value. A listed date matches in any format.

**Cost.** With `missing: [999]` for the whole file, a real patient 999 is dropped and reported. An age or a stay can no
longer be erased by listing it.

**Tests.** `TestMissingAppliesToEveryFieldAndNoDuration`, `TestSpreadsheetErrorIsNoKey`.
