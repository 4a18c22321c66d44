# A workbook's booleans do not match `TRUE` and `FALSE` in `values`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With `died: {source: survived, values: {"TRUE": "0", "FALSE": "1"}}`, every label of a workbook was
inverted: 18,000 cases instead of 2,000. `site check` had no issue, and `site train` spent its budget. The same table
was read correctly from CSV. 0.5.0 does the same.

**Cause.** `readSheet` takes raw values without their type, so a boolean is the text `1` or `0`. That matches no
replacement, and is itself a category.

**Fix.** None yet.

**Test.** `TestWorkbookBooleansFollowTheMappedValues` is expected to fail.
