# One patient's intact image with a black border refuses a table

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Parts with Athena's names shared their directory tree with `masks/7.raw`, an intact 256×256 mask. With a first
pixel of 1, the table trained. With 0, `site check` called the file unreadable and `site train` refused without noise
(2 of 2 runs), so one patient's pixel decided whether a fit ran. A file with an ISO 9660 header did the same, and so did parts
named `000000_0` or `labs.pq`. This is a regression from [reporting zeroed parts](damaged-hive-part-omitted.md). 0.5.0 reads
none of these layouts, but trains `labs.parquet` beside the mask `masks/100007_1`, which is now refused too.

**Cause.** If one part lacks the extension `.parquet`, `mayHoldParts` accepts every name outside `documentNamePattern`. Raw
pixel files and disc images begin with 512 zeros.

**Fix.** A zeroed file counts only if it has two of a part's extension, generated name and directory.

**Cost.** A zeroed part with only one of them is omitted, like [an empty one](damaged-hive-part-omitted.md).

**Test.** `TestIntactFileWithLeadingZerosIsNoZeroedPart`.
