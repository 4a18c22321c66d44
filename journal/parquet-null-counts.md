# Parquet null counts

## Problem

`SELECT count(*) ... WHERE lactate IS NULL` returned 0 in DuckDB and Polars on files with thousands of nulls. The
writer meant to write no statistics, but the library's Thrift structs tag `null_count` as `writezero`, so every
column chunk and every data page declared zero nulls. Engines skip a row group on that evidence. The tests compared
full scans, which never look at statistics.

Stored files are named by their digest in the signed log, so they cannot be rewritten in place.

## Options for stored files

| Option | Outcome |
|---|---|
| Storage nodes correct what they serve | Readers could no longer check a file against the log. |
| Remove the statistic | True, but the format's own comment warns that some readers take an absent count for zero. |
| Verify, then encode again with true counts in chunks and pages | The file grows by up to 4 bytes a column. Delta Sharing lists sizes before any download, so it would have to fetch every file. |
| **The same, without page statistics, padded to the stored size** | Chosen. Dropping a page's statistics frees 4 bytes, and the largest count needs 2 more, so the result always fits the `file_size` in the log. |

A file is corrected only if a column declares zero and has a bitmap of definition levels. New files and files without
nulls thus keep their digests. `created_by` is unchanged, because validators of 0.3.0 refuse any other value, and sixty
hospitals do not upgrade on one day.

## Checks

- The compatibility archives record the digests of 0.1.0 to 0.3.0. The test puts the zeros back into each file that the
  client returns and expects those digests, which shows that nothing else changed.
- Real DuckDB and Polars answer four filters and three aggregates for each column, on pulled, served and archived files,
  and must agree with a full scan.

Minimum and maximum statistics stay absent. Rows are in random order, so they would prune nothing.
