# A test code matches another test's in another system or case

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Two laboratories of a FHIR export used the code `1001` in their own systems, for different tests. The
column had the other test's mean of 9 instead of 2, and `system|code` in `codes` matched nothing. In a long CSV file,
`codes: 44H1.` also took the results of `44h1.`. `site check` had no issue, and `site train` spent its budget. 0.5.0
does the same.

**Cause.** `codeableConcept` does not read `system`, and `normalizeCode` folds case. The manual states neither.

**Partial fix.** If different columns list two cases of a code and both occur, `site check` fails with `conflicting_code`.
Any other mapped code in several cases or systems is `ambiguous_code`, with both variants as its example. That is only a
warning, because a correct export has the same records: `GLU` and `glu`, or LOINC by its URL and by its OID. Both checks
compare different patients, so they change no row and no score. The manual states the rule.

**Open.** The column still takes the other test's results, until the export has different codes. Nothing is reported if
only the other test occurs. A fix needs a mapping that can state a system or an exact case.

**Rejected.** Exact matching: `codes: Na` would lose the results of `NA`. Preferring the exact case if it occurs: one
patient's record would change the others' rows, or, within one patient, replace the first result by a later one.

**Cost.** A mapping that spells one test in two cases for two columns fails `site check` if the export has both too.

**Tests.** `code_variants_test.go`, `TestAmbiguousCodeIsAWarning` and `TestAmbiguousInputFailsSiteCheck`.
`TestResultOfAnotherTestIsSkippedOrReported` requires the report, and is still expected to fail on the row.
