# A workbook's correct 0 at a threshold is unreadable

**Found by** an independent tester (a model). Not fixed.

**Symptom.** Apache POI 5.2.5 calculated `IF(D2-E2>0.3,1,0)` for values with one decimal. 239 of 2,000 correct results became missing,
all of them 0, so the column's mean rose from 0.33 to 0.38. `site check` failed. 0.5.0 read them correctly.

**Cause.** Since [this fix](xlsx-placeholder-read-as-zero.md), each `0.0` is calculated again. POI compares 15 digits, and excelize
all bits, so 1.3 - 1.0 exceeds 0.3 only for the latter.

**Possible fix.** Trust `0.0` in a workbook that does not ask for a calculation if the row's formulas are within rounding of a threshold,
or round the operands of comparisons to 15 digits.

**Test.** `TestStoredZeroOfAComparisonAtItsThresholdIsUsed`.
