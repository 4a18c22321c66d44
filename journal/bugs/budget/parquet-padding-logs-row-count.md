# `site train` logged the exact row count of a Parquet file

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With a file from pandas' fastparquet engine, stderr had `numValues is 12479`. For a data set partitioned by
label, it had the exact numbers of cases and controls.

**Cause.** fastparquet appends 8 zero bytes to a page. parquet-go 0.34.2 decodes them as two empty strings, and
`newByteArrayPage` reports the mismatch with `println` before it discards them.

**Fix.** `paddingType` wraps the type of each `BYTE_ARRAY` column, and makes the counts agree before the library compares
them. The values are the same as before.

**Rejected.** The latest release, 0.34.3, has the same `println`. Redirecting file descriptor 2 would also hide panics and
other goroutines' messages. A codec does not know a page's value count, so it cannot tell padding from empty strings.

**Cost.** The wrapper is installed by reflection in the unexported field `Column.typ`. The test fails if an upgrade
changes that field. Delete `source/parquet_padding.go` once the library stops printing.

**Test.** `TestPaddedParquetPagesWriteNothingToStderr`.
