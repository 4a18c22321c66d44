# One failed `open` deleted an intact catalog

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** With the coordinators down, one `ENFILE` at each storage node's start left no pinned version readable.

**Cause.** `index` recreated its database after any error, at the start and after any read. Two relatives were in the shard
store: a rebuild skipped a block that failed to read once, and one failed read let a possibly torn record replace an intact one.

**Fix.** All three follow [one rule](../../disk-errors.md).

**Tests.** `TestOneFailedReadKeepsTheContent` fails each read of an open in turn, with three errors. Also
`TestBadSectorEmptiesTheIndex` and `TestScanSkipsOnlyABadSector`.
