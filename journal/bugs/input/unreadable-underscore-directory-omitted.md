# A pattern omits an unreadable directory `_2023`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `export/*/labs.csv` reads `export/_2023/labs.csv`. Once that directory had no permissions, 20,000 of 40,000
rows were read without an issue, and `site check` and `site train` exited with 0. The reference refuses an unreadable
directory that a pattern passes through. 0.5.0 omits it too.

**Cause.** `listUnreadableDirectories` skips directories by `isAuxiliary`, but readable ones are skipped by the narrower
`hiddenDirectoryPattern`.

**Fix.** Readable and unreadable directories are skipped by the same rule, `isInHiddenDirectory`. An unreadable
`lost+found` is still ignored.

**Cost.** An unrelated unreadable directory such as `_logs` refuses a pattern that passes through it.

**Test.** `TestUnreadableUnderscoreDirectoryOfAPatternIsListed`.
