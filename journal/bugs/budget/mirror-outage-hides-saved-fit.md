# `site train` failed without saying that it saved the fit

**Found by** an independent tester (a model).

**Symptom.** The mirror's directory vanished during a fit. `site train` stored both artifacts, exited with 1, and printed only
"read budget mirror: ...; mount its disk". Mounting it and repeating the command spent epsilon 1 more. 0.5.0 lost the fit, and said so.

**Cause.** `fitArtifacts` ended with `GetBudget`, which needs the mirror, and returned its error unchanged.

**Fix.** Once every artifact is stored, the command prints them and exits with 0. A failure to read the budget, or to save
the noise record or the quality report, is a warning. Two other paths led to a second payment. Any failed ledger update
after the charge, other than an unreadable mirror, discarded the fit; it is now kept. If only the generator is stored, the
error says so and names `--fit reference`.

**Cost.** The JSON lacks `spent` and `cap` if the budget cannot be read. A missing report no longer shows in the exit status.

**Test.** `TestTrainReportsArtifactsThatItSavedWithoutTheMirror`, `TestTrainSucceedsIfOnlyItsReportsAreNotSaved`,
`TestFitIsKeptIfTheLedgerCannotBeUpdatedAfterItsCharge`, `TestFailedReferenceSaysThatTheGeneratorIsSaved`.
