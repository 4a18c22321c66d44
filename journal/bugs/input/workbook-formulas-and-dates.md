# Workbook formulas were read as 0, and dates were off by years

**Found by** the independent check of 0.5.0 (a model), in the input cases.

**Symptom.** Every formula that XlsxWriter wrote was 0. A joined 1904 workbook was four years off, and 1052024 was a day
in 4780. 4.1 was an unknown category, and a typed ISO date was unreadable with `date_format`.

**Cause and fix.** The row iterator of excelize hides formulas, so a sheet that has any is scanned for those without a
result, or with 0 in a workbook that asks to be recalculated. They are unreadable and reported. Each cell now carries
its workbook's epoch. A serial date ends in 2392, a compact date regains its leading zero, and a number of 17 digits is
shortened if that keeps its value.

**Cost.** A sheet with formulas is parsed once more. A true 0 that a library stored with its formula is unreadable until
a spreadsheet recalculates it.

**Tests.** `TestUncalculatedFormulaIsNoValue`, `TestEachJoinedWorkbookHasItsOwnEpoch`,
`TestWorkbookNumberIsSerialDateOnlyIfPlausible`, `TestWorkbookNumberWithSeventeenDigitsMatchesCategory`.
