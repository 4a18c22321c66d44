# `site train` logs array and sheet names that are patient IDs

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An `.npz` file had one array for each patient, and a workbook one sheet, named by the record number. `site train` refused
both, and wrote the numbers to a standard error that was no terminal: 5 of 5 arrays, two sheets, or every sheet if the mapping's `sheet`
did not exist. The privacy design exempts only file names. 0.5.0 does the same.

**Cause.** The errors of `openNumPy` and `openExcel` quote the names that the file holds.

**Fix.** The errors quote only the expected names, and give sheets by their positions.

**Cost.** After a misspelled `sheet` or `source`, the user must look up the name in the file.

**Test.** `TestErrorsQuoteNoArrayOrSheetName`.
