# A large `metadata` directory is listed again for each part

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With 100 parts beside 50,000 files in `metadata/`, `site check` took 19 s of CPU time. 0.5.0 takes 6 s.

**Cause.** `checkNotVersioned` lists every possible log directory for each part. Since [the wider search for logs](undetected-lakehouse-table.md),
it does so under both the relative and the absolute path.

**Fix.** The files of one export share a `TableLogCache` of the readable directories that hold no log. Each path is listed once.

**Test.** `TestLogDirectoryIsNotListedForEachPart` counts allocations.
