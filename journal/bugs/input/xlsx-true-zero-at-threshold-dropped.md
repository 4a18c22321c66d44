# A workbook's correct 0 at a threshold is unreadable

**Found by** an independent tester (a model).

**Symptom.** Apache POI 5.2.5 calculated `IF(D2-E2>0.3,1,0)` for values with one decimal. 239 of 2,000 correct results became missing,
all of them 0, so the column's mean rose from 0.33 to 0.38. `site check` failed. 0.5.0 read them correctly.

**Cause.** Since [this fix](xlsx-placeholder-read-as-zero.md), each `0.0` is calculated again. POI compares 15 digits, and excelize
all bits, so 1.3 - 1.0 exceeds 0.3 only for the latter.

**Fix.** A stored result that the calculation contradicts is calculated a second time, with operands and arguments rounded to 15
digits and a decimal `ROUND`. It is used if either calculation confirms it, so no result that was used before is lost. Of 40,000
results that POI calculated from 20 formulas, 950 were unreadable before, and none are now.

**Failed attempt.** Rounding only the operands of comparisons still lost results of `ROUND`, because excelize rounds 0.4999999999 up.

**Cost.** A placeholder that only one of the two calculations confirms is read as 0; other placeholders of its workbook still fail
`site check`. Checking the same workbook with placeholders took 14 s of CPU time, and 9 s before.

**Tests.** `TestStoredZeroOfAComparisonAtItsThresholdIsUsed`, `TestPlaceholderNearAThresholdIsUnreadable`,
`TestStoredZeroAtAThresholdIsUsedInEitherPrecision`.
