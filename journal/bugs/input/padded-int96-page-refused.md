# INT96 timestamps from fastparquet are refused as corrupt

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** For a file written with `times="int96"`, `site check` said that the column "is truncated or corrupt", and
advised another export. Arrow reads the file, and Cirrus reads it with `times="int64"`. 0.5.0 refuses it too.

**Cause.** fastparquet appends 8 zero bytes to a page, and parquet-go requires an INT96 page to have a multiple of 12
bytes.

**Fix.** `paddingType` omits a partial last value of a plain page, for INT96 and for byte arrays of fixed length. The library still
refuses a page with too few values. The file's local times were then taken for UTC, like Spark's, and shifted by `time_zone`. So pandas'
metadata now marks a local time where there is no Arrow schema.

**Test.** `TestPaddedPageOfINT96TimestampsIsRead`.
