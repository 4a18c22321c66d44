# A stored duration was read as its raw number

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** Durations of 2, 10 and 30 days were microseconds, so every patient was censored.

**Cause.** Parquet stores Arrow's duration as a plain integer, with its unit only in the Arrow schema. A workbook stores
one in days, with only a number format to mark it.

**Fix.** Arrow's durations, INTERVAL, TIME, a workbook's time formats, and the text forms of pandas, PostgreSQL and ISO
8601 are converted to the column's unit. A Parquet duration for a column without a unit of time is an error that names
the setting.

**Cost.** A worksheet with a time format, or a date format in a table with times, takes one more pass over its XML.

**Tests.** `TestParquetDurationsHaveTheirStoredUnit`, `TestWorkbookFormatMarksDurationsAndDates`.
