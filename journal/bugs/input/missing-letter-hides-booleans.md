# A missing token `T` erases PostgreSQL's `t`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The mapping had `missing: [T]` for trace results, and `default: "0"` for a label of `t` and `f`. All 2,000
cases became 0 without an issue, and `site check` and `site train` exited with 0. The label `true` is kept. This is a
regression from [applying `values` to these booleans](postgresql-booleans-ignore-values.md). 0.5.0 refuses the file.

**Cause.** `addBooleanLetters` yields to a token for all columns in either case, although such a token hides no other
category.

**Fix.** If only a token for all columns spells `t` or `f`, that cell of a boolean column stays missing, as in 0.5.0,
with the issue `ambiguous_boolean`. It fails `site check`, and counts as unreadable in the noisy input check despite
`default`.

**Rejected.** Reading `t` as true, as the tester's test did. In a column of `0`, `1` and `t` for trace, which 0.5.0
reads correctly, every trace would become 1.

**Cost.** Such a column needs the letter in its own `values` or `missing`.

**Second fix.** Only the cells with `t` counted, so `site train` still spent its budget if under about 10% of 20,000
patients were cases. The other letter now has the issue too, wherever 0.5.0 counted it as an unknown category. The
issue depends only on the cell, the schema and the mapping, and no row changes. The cost is that a column of only `f`
needs the same setting; 0.5.0 refuses it too.

**Rejected.** Reading the other letter as unknown, as 0.5.0 does. With `missing: [F]` and `default: 0`, every `t` of a
feature would become 0 without a refusal.

**Open.** In a column that has a `default` and is not the label, only the listed letter counts, so a rare one is still
trained on, as in 0.5.0. Counting both would refuse a column of only `f` with `default: 0`, which 0.5.0 reads correctly,
and a private check cannot tell no `t` from a few.

**Tests.** `TestGlobalMissingLetterIsAmbiguousInABooleanColumn`, `TestBooleansHiddenByAMissingLetterAreNotTrainedOn` and
`TestCorrectExportWithAMissingLetterIsAccepted`. `TestRareBooleanReplacedByADefaultIsNotTrainedOn` is expected to fail.
