# One patient's file still refused a fit exactly

**Found by** a tester (a model).

**Symptom.** If a join supplied the patient ID, one file without a column raised the refusals from 0 to 10 of 10. One
Parquet part with a list in a needed column also failed the read.

**Cause.** The patients of a skipped file were sought only in that file. Parquet types were checked after the decision
to skip.

**Fix.** A skipped file is joined to find its patients, and types are checked with the header.

**Tests.** `TestJoinSuppliesThePatientsOfASkippedFile`, `TestParquetPartWithListColumnIsSkipped`.
