# An unknown status meant final, and an unknown comparator equal

**Found by** the independent check of 0.5.0 (a model), in the input cases.

**Symptom.** `Entered in Error` won over the final result, and `LT 5` in two fields was the measurement 5.

**Cause and fix.** Both parsers returned their zero value for unknown text. They now know the common spellings. With any
other word, the result is missing, reported, and misread for the input check.

**Cost.** A site must list its own words for final or equal under `missing`. A field such as `crp_operator` that names
staff must be renamed.

**Tests.** `TestUnknownWordIsNeitherFinalNorEqual`.
