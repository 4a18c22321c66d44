# A test code matches another test's in another system or case

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Two laboratories of a FHIR export used the code `1001` in their own systems, for different tests. The
column had the other test's mean of 9 instead of 2, and `system|code` in `codes` matched nothing. In a long CSV file,
`codes: 44H1.` also took the results of `44h1.`. `site check` had no issue, and `site train` spent its budget. 0.5.0
does the same.

**Cause.** `codeableConcept` does not read `system`, and `normalizeCode` folds case. The manual states neither.

**Fix.** None yet.

**Test.** `TestResultOfAnotherTestIsSkippedOrReported` is expected to fail.
