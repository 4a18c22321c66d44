# A missing token `T` erases PostgreSQL's `t`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The mapping had `missing: [T]` for trace results, and `default: "0"` for a label of `t` and `f`. All 2,000
cases became 0 without an issue, and `site check` and `site train` exited with 0. The label `true` is kept. This is a
regression from [applying `values` to these booleans](postgresql-booleans-ignore-values.md). 0.5.0 refuses the file.

**Cause.** `addBooleanLetters` yields to a token for all columns in either case, although such a token hides no other
category.

**Fix.** None yet.

**Test.** `TestGlobalMissingLetterKeepsPostgreSQLBooleans` is expected to fail.
