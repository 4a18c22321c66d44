# A pattern reads hidden and temporary directories

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `--input 'export/*/*.parquet'` also read `_tmp.year=2024` and `.withdrawn`: 60,000 rows instead of the
20,000 of `export/*`. `site check` had no issue, and `site train` spent its budget. A shell's `*` would not match
`.withdrawn`. The manual does not specify this case. 0.5.0 does the same.

**Cause.** `listFiles` applies `isAuxiliary` only to the last element of a match.

**Fix.** A leading `*` skips `_temporary`, `_delta_log`, and directories that start with a period or `_tmp`. Others that start with an
underscore are still read, as in 0.5.0, because they may hold data.

**Test.** `TestWildcardSkipsAuxiliaryParentDirectories`.
