# A pattern reads hidden and temporary directories

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `--input 'export/*/*.parquet'` also read `_tmp.year=2024` and `.withdrawn`: 60,000 rows instead of the
20,000 of `export/*`. `site check` had no issue, and `site train` spent its budget. A shell's `*` would not match
`.withdrawn`. The manual does not specify this case. 0.5.0 does the same.

**Cause.** `listFiles` applies `isAuxiliary` only to the last element of a match.

**Fix.** None yet.

**Test.** `TestWildcardSkipsAuxiliaryParentDirectories` is expected to fail.
