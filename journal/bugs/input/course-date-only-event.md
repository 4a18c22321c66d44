# A date was read as midnight

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** A death on 3 March preceded that day's results in an hourly course. Derived columns let a day's earlier
rows see such a result.

**Cause.** The parser did not keep a time's resolution.

**Fix.** Text, Parquet's DATE and a workbook's date formats mark a date. Courses in days count calendar days. In hours,
an event is put at the end of its day, by which it has certainly occurred, and any other step is a fault.

**Rejected.** Omitting the event's record makes the patient a survivor. Moving every such record to the end of its day
misplaces the results of a writer that omits a time of 00:00.

**Tests.** `TestDateWithoutATimeIsNotMidnight`, `TestParquetDateHasNoTimeOfDay`,
`TestDerivedColumnsNeedTheTimeOfDayUnlessTheyCountWholeDays`.
