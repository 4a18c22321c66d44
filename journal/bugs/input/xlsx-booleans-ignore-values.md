# A workbook's booleans do not match `TRUE` and `FALSE` in `values`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** With `died: {source: survived, values: {"TRUE": "0", "FALSE": "1"}}`, every label of a workbook was
inverted: 18,000 cases instead of 2,000. `site check` had no issue, and `site train` spent its budget. The same table
was read correctly from CSV. 0.5.0 does the same.

**Cause.** `readSheet` takes raw values without their type, so a boolean is the text `1` or `0`. That matches no
replacement, and is itself a category.

**Fix.** The reader marks the cells of boolean type, and formulas whose stored 0 it confirms as `FALSE`. They match
`TRUE` and `FALSE` in `values` and `missing`. Without such an entry they are still 1 and 0, so numeric columns and
mappings that list `1` and `0` keep their values.

Parquet and FHIR booleans were inverted by the same mapping. They are read as `true`, which `addCategories` makes an
exact spelling of the category 1, and an exact spelling took precedence over the entry `TRUE`. `replaceBooleanWords`
applies the entry to it, and `Yes` to `yes`, unless the mapping lists both spellings.

**Cost.** A sheet that has a boolean is parsed once more, and takes a byte for each row of a boolean field.

**Tests.** `TestWorkbookBooleansFollowTheMappedValues`, `TestWorkbookBooleansDifferFromNumbersOnlyIfMapped`,
`TestConfirmedFalseFormulaFollowsTheMappedValues`, `TestParquetAndFHIRBooleansFollowTheMappedValues` and
`TestMappedBooleanWordsIgnoreCase`.
