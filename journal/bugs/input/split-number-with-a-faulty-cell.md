# An unquoted `1,250` was read as two values if a later cell was faulty

**Found by** the fixer of [the unquoted separator](unquoted-separator-trains-shifted-values.md) (a model).

**Symptom.** Under `id,y,count,dose,note`, the record `1,0,1,250,high,` gave a count of 1 and a dose of 250.

**Cause.** A second reading counted only if all its later cells fit, and `high` is no dose.

**Fix.** Two fields that join to a grouped number within the column's range make the record malformed, whatever follows.

**Rejected.** Allowing one faulty cell in every second reading. An unread field may hold any text, so `id,note,age,sex,` would have a second
reading in every record, and no such file could end its records with a separator.

**What remains.** Split text, or a decimal comma, with a faulty later cell, if every shifted cell fits its column. A valid record with a trailing
separator has the same bytes, and other patients' records must not decide how it is read. Only refusing every trailing separator, as 0.7.0 did, avoids it.
A separator added to the header would still admit valid files, so this is an open bug and no limit. That refusal would bring back [another bug](csv-trailing-separator.md).

**Tests.** `TestRecordThatFitsWithAnUnquotedSeparatorIsMalformed`. `TestSplitCellWithAFaultyLaterCellIsMalformed` is expected to fail.
