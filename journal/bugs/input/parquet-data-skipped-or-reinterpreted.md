# Parquet parts were skipped, and lists read as digits

**Found by** the independent check of 0.5.0 (a model), in the input cases, and an independent tester of the clients (a
model).

**Symptom.** A directory lost the parts without the extension and the linked partitions. The list `[55]` was the age 7.
A wide decimal was off in its last bit, so it could miss a code.

**Cause and fix.** Parts are now selected by signature too, and links are followed once. Only the image column may hold
lists. A decimal is divided exactly and rounded once; integer IDs had that fix already.

**Cost.** A Parquet file with another extension in the directory is now input, unless it is named like a backup.

**Tests.** `TestDirectoryGivesEveryParquetFileOnce`, `TestParquetListIsOnlyAnImage`,
`TestWideParquetDecimalIsRoundedOnce`.
