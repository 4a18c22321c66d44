# Uncalculated formulas were still read as 0

**Found by** an independent tester (a model).

**Symptom.** Apache POI's placeholder `0.0` was read as a result. `IF(D2,12,0)` confirmed the placeholder 0 where `D2`
was 2. 0.5.0 read both as 0.

**Cause.** The stored text was compared with `0`. The `IF` of excelize takes every number but 1 for false.

**Fix.** The stored number is parsed. A `0.0` is also calculated if the workbook does not ask for that, and is
unreadable if the result differs. Each condition is calculated inside `OR`, which converts numbers correctly.

**Not fixed.** In a workbook that does not ask for a calculation, a `0.0` whose formula cannot be calculated is used,
because POI stores a true 0 alike. `TestStreamedPlaceholderOfAnyFormulaIsUnreadable` shows it.

**Cost.** A worksheet with such a `0.0` is loaded whole.

**Tests.** `TestPlaceholderIsRecognizedInEverySpellingAndCondition`,
`TestStreamedPlaceholderThatItsRowContradictsIsUnreadable`.
