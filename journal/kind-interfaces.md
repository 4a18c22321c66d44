# One seam for each kind of table

## Problem

The programs compared `Schema.Kind` 31 times in 17 files, nearly always as "scan, otherwise table". A third kind would
have compiled and run the tabular code. The storage node also assembled its fit in `fitter/worker`, while
`cirrus-bench consensus` called a separate `aggregate.Fit`, so evaluations did not measure the product's fit: for scans,
one sampled from all of a publisher's batches and the other read the first rows.

## Options

| Option | Verdict |
|---|---|
| Each kind registers itself in `init`, as `database/sql` drivers do | Rejected. Every program and test that parses a schema would need a blank import, and a forgotten one fails at run time. |
| `screen`, `aggregate` and `generator` each keep a dispatcher | Rejected. That is three registrations, and those packages import every implementation, so a kind cannot use their types. |
| **One map in `internal/kind`; the three packages keep only their interfaces** | Chosen. A kind imports the interfaces and not `kind`, so there is no cycle. |

`schema` is below every kind, so it cannot validate one. `schema.Parse` checks what all kinds share, and programs call
`kind.ParseSchema`, which refuses an unknown kind. `test/imports` forbids both `schema.Parse` and any read of the kind
elsewhere.

## A wrong guess

The plan gave `Layout` the sizing of batches, the Parquet mapping and the reader's arrays, and gave `Trainer` the encoding
of records and the quality report. All the comparisons in that code ask one question: is there an image column? That is a
property of the columns, and already decides each cell's size. They now call `Schema.HasImages`, and `Layout` only
validates the schema. A kind whose rows depend on each other will add a batch check to it. Keeping records and reports
out of `Trainer` also keeps `site/records` out of the exchange's imports.

## Result

`kind.FitView` takes an `aggregate.Pool`, whose `Store` is the node's files and vote cache, or memory in the benchmarks.
The conformance suite runs every registered kind, and a toy kind that exists only in its test file.
