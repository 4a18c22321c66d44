# Calculating formulas took quadratic time with merged cells

**Found by** an independent tester (a model).

**Symptom.** 40,000 rows with merged patient IDs and one formula each took 14 s. 0.5.0 took 0.7 s.

**Cause.** For each cell that it reads, excelize searches all merged ranges. It also substitutes a range's first cell,
so a formula could read another row.

**Fix.** The merged ranges are removed from the sheet in memory before it is loaded.

**Cost.** That workbook takes 3.3 s, for loading and calculating it.

**Tests.** `TestCalculationIgnoresMergedRanges`.
