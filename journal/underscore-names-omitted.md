# Parts whose names start with an underscore are omitted without an issue

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** `site check` said "dropped 0" and exited with 0, and `site train` spent its budget (2 of 2 runs each):

- With one file or directory for each patient, named by a Base64url pseudonym, 1,473 of 1,500 patients were read.
- With `cases/_2023` in a joined directory, 2,000 of 6,000 positive patients got the default label.
- One patient's `site=A/QUJDRA==.png` hid `site=A/_year=2023`, and so 3,000 other patients.

The reference states the first two, which 0.5.0 has too. 0.5.0 refuses the third export with or without the image.

**Cause.** `isAuxiliary` skips every name with a leading underscore. `isUnderscorePartition` takes any entry with `=` for an ordinary partition.

**Fix.** None yet. `site check` could name skipped data that has no known temporary name. Only a directory should count as a partition.

**Test.** `TestPartWithALeadingUnderscoreIsReadOrReported` is expected to fail.
