# Two stray quotes dropped most patients as one malformed record

**Found by** a tester (a model).

**Symptom.** 190,001 of 200,000 patients disappeared, and `site check` passed with one `malformed_record`.

**Cause.** Lines inside a quoted field were counted only if their record was usable, and never failed the check.

**Fix.** They are counted before a record is dropped. `quoted_records` counts lines, and over 100 or 5% of the records
fail `site check`.

**Not fixed.** The lines are still not records, and `site train` does not refuse: the file may be valid RFC 4180 with
one patient's long note. `TestAmbiguousExportKeepsEveryRow` shows it.

**Tests.** `TestRecordsInsideADroppedRecordAreCounted`, `TestAmbiguousInputFailsSiteCheck`.
