# A workbook's text lost its zeros with a decimal comma

**Found by** an independent tester (a model).

**Symptom.** With `decimal: ","`, the code `250.10` became `250.1`, and the IDs `2024.1` and `2024.10` were one patient,
also in 0.5.0.

**Cause.** Every cell with a period that parsed as a number became one. Only the form `1.200` had its stored type
checked.

**Fix.** The stored type is checked whenever the number does not format to the same text. Text stays text, and only a
numeric column reads it with a decimal point, so the text `1.50` is still 1.5 there.

**Cost.** A worksheet with such a cell is loaded whole.

**Tests.** `TestDecimalCommaKeepsTheZerosOfWorkbookText`.
