# A workbook lost every formula whose result was 0

**Found by** a tester (a model).

**Symptom.** All 600 rows of class 0 were dropped from an XlsxWriter workbook with stored results, and `site check`
passed. 0.5.0 was right.

**Cause.** In a workbook that asks to be recalculated, every stored 0 counted as a placeholder.

**Fix.** The 0 is used if excelize calculates it from simple formulas of the same row. `uncalculated_formula` fails
`site check`. Trusting a workbook that has any other result was rejected: one patient's cell would change the others'
rows.

**Not fixed.** A true 0 of any other formula is still unreadable, until a spreadsheet saves the workbook.

**Cost.** Such a worksheet is loaded whole.

**Tests.** `TestStoredZeroIsUsedIfItsRowConfirmsIt`.
`TestStoredZeroOfAnyFormulaKeepsItsRow` is expected to fail.
