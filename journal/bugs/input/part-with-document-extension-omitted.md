# A table trains without an unreadable part that has a document's extension

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Two Parquet parts had kept their sources' names, `2023.json` and `2024.json`, and both were read. With no read
permission on one, `site train` spent the budget on half of the patients (2 of 2 runs). A damaged header of `2023.txt` did the
same, and so did `2023/source=lis.hl7/0.parquet` when `2023` had mode 644. `site check` failed in each case. This is a regression
from [accepting patients' files](patient-file-refuses-table.md). 0.5.0 refuses all three, and reads only the last when intact.

**Cause.** `mayHoldParts` decides from `documentNamePattern` first, although `selectParts` reads any extension. `isDirectory`
is false for a directory whose parent cannot be searched.

**Fix.** The exemption excludes the extensions of readable parts.

**Limit.** A directory with a document's extension, whose parent cannot be searched, still only fails `site check`.

**Test.** `TestDamagedPartWithTheExtensionOfReadablePartsMayHoldRecords`.
