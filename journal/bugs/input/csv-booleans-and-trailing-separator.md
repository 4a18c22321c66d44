# Ordinary CSV files lost every row

**Found by** the independent check of 0.5.0 (a model), in the input cases.

**Symptom.** PostgreSQL's `t` and `f` were unknown categories. A separator at the end of each record, but not of the
header, dropped the record without useful advice.

**Cause and fix.** Lowercase `t` and `f` now spell the booleans. A record with one more, blank, field is still dropped,
because it may as well have an unquoted separator that shifts its values, and no other record may decide that. The
report now says to end the header with a separator too.

**Cost.** None.

**Tests.** `TestPostgreSQLBooleansAreRead`, `TestSeparatorAtEndOfRecordIsNamed`.
