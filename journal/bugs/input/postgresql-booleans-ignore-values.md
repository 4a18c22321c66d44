# PostgreSQL's booleans ignore the mapping's `values`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With `values: {"TRUE": "0", "FALSE": "1"}` and a CSV file of `t` and `f`, every label was inverted: 18,000
cases instead of 2,000. `site check` had no issue, and `site train` spent its budget. The reference says that these
entries match the booleans of every format. 0.5.0 refuses the file, so this is a regression from [reading `t` and
`f`](csv-booleans-and-trailing-separator.md).

**Cause.** `addCategories` gives `t` and `f` their codes before the replacements are added, and `replaceBooleanWords`
does not update them.

**Fix.** `addBooleanLetters` gives `t` and `f` the codes of `true` and `false` after the replacements, unless the schema
or the mapping spells the letter in either case. Entries for `T` and `F` had been ignored for the same reason.

**Tests.** `TestPostgreSQLBooleansFollowTheMappedValues` and `TestMappedLettersTakePrecedenceOverPostgreSQLBooleans`.
