# A pattern with `**` omits files without an issue

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An export had parts at three depths, such as `2023/0.parquet` and `2024/01/0.parquet`. With `--input 'export/**/*.parquet'`,
`site check` read 3,000 of 12,000 patients and said that it had dropped none. With the joined file `cases/**/*.parquet`, 4,000 of 6,000 positive
patients got the default label. Both commands exited with 0, and `site train` spent its budget (2 of 2 runs each). The directory's name
reads every part. The manual does not state the syntax of a pattern, and in DuckDB `**` matches any depth. 0.5.0 does the same.

**Cause.** `listFiles` uses `filepath.Glob`, in which `**` equals `*`.

**Fix.** `checkNotRecursive` refuses an input or a join that contains `**` and is no existing path. The error advises the directory, or one
pattern for each depth.

**Cost.** A pattern whose `**` happened to match every file, such as `export/**`, is refused too. In a pattern, a literal `**` is `[*][*]`.

**Tests.** `TestRecursivePatternListsEveryDepthOrIsReported`, `TestRecursivePatternIsRefusedWithAdvice` and `TestExistingPathWithTwoAsterisksIsRead`.
