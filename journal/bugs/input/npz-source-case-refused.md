# `source: Label` refuses an `.npz` file

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** For the column `label`, `source: Label` refused a file with `labels` and one unread array, while `source:
label` read it. Names otherwise match in any case, and 0.5.0 reads the file. This is a minor regression from [the rule
for default arrays](npz-source-falls-back-to-labels.md).

**Cause.** `allowsDefaultArray` compares the source with the column's name exactly.

**Fix.** It compares them with `Header.Find`, like any other field name.

**Test.** `TestSourceMatchesTheColumnNameInAnyCase`.
