# An unquoted `1,250` was read as two values

**Found by** a tester of this release's fixes (a model).

**Symptom.** With a blank last field, ferritin 1,250 became 1 and the next column 250, and the fit was paid for. 0.7.0
refused the file.

**Cause.** The [fix for a trailing separator](csv-trailing-separator.md) assumed that a shift makes some cell unfit. The
halves of a number usually fit.

**Fix.** A record with one blank field too many is read only if no other reading fits. Each pair of adjacent fields is
joined in turn; if the result may be one cell and the later cells fit, the record is malformed, and the message quotes the
pair. An unread field may hold any text.

**Cost.** A file whose records all end with a separator is refused again, as in 0.7.0, if some have two readings. A
separator at the end of the header settles it.

**What remains.** A record with an unquoted separator and also a faulty later cell has no fitting second reading. The
other records with that separator refuse a first fit. A split number is [now found all the same](split-number-with-a-faulty-cell.md).

**Rejected.** A noisy limit on patients with and without the separator: it admits hundreds of shifted patients, and misses
a decimal comma in every record.

**Tests.** `TestRecordThatFitsWithAnUnquotedSeparatorIsMalformed`, `TestLongRecordMayEndWithASeparator`.
