# An unreadable subdirectory no longer stops `site train`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `export/2023` had no permissions, and held two of a table's three parts. `site train` spent its budget on
20,000 of 60,000 rows, and exited with 0 and no warning outside a terminal. `site check` fails. 0.5.0 refuses. This is a
regression from [reporting unreadable paths](unmounted-year-omitted.md), which names it as a cost.

**Cause.** `listFiles` assumes that the directory may hold one patient's images, even if the schema has no image column.

**Fix.** None yet.

**Test.** `TestTrainRefusesATableWithAnUnreadableSubdirectory` is expected to fail.
