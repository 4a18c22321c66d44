# A separator at the end of each record dropped them all

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** No record of such a file was read.

**Cause.** One blank field too many may also be an unquoted separator, so it was malformed.

**Fix.** Such a record is read and reported. It is malformed only if one of its own cells does not fit its column, which
a shift causes. The record after a skipped one now looks up its own joined rows.

**Rejected.** Deciding by the first record, or by most: one patient would change how the others are read.

**Tests.** `TestSeparatorAtEndOfRecordIsIgnoredUnlessFieldsAreShifted`, `TestSkippedRecordPassesNoContextToTheNext`.
