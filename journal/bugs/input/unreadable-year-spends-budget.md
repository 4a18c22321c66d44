# An unreadable subdirectory no longer stops `site train`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `export/2023` had no permissions, and held two of a table's three parts. `site train` spent its budget on
20,000 of 60,000 rows, and exited with 0 and no warning outside a terminal. `site check` fails. 0.5.0 refuses. This is a
regression from [reporting unreadable paths](unmounted-year-omitted.md), which names it as a cost.

**Cause.** `listFiles` assumes that the directory may hold one patient's images, even if the schema has no image column.

**Fix.** If the schema has no image column, `site train` refuses an input with `unreadable_path` before it records an
attempt, as it does for `unread_file`. `TestBrokenLinkFailsCheckButNotTrain` required the opposite for a table, and now
makes the same assertions for scans.

**Cost.** An unrelated unreadable path below a table's input directory stops `site train` if it [may hold
parts](patient-file-refuses-table.md), unless it has `--accept-issues`.

**Limit.** With an image column, `site train` still continues without an unreadable `2023`, and only `site check` fails.
0.5.0 refuses it, and also one patient's unreadable image directory. The patients in such a directory cannot be counted,
so no comparison with noise separates the two.

**Tests.** `TestTrainRefusesATableWithAnUnreadableSubdirectory`.
`TestTrainRefusesScansWithAnUnreadableDirectoryOfManyPatients` is expected to fail.
