# Deleting a `.header` made a replaced generator publish again

**Found by** a developer (a model) who read the code.

**Symptom.** After the newest generator's `.header` was deleted, `site publish` used the generator that it had replaced, and
`site status` said "ready to publish".

**Cause.** `ListArtifacts` listed only the headers that exist.

**Fix.** A `.model` without a header counts as [an unreadable header](corrupt-header-stops-site.md) if the local ledger
holds its ID. A fit now writes that ID after the header, so a running or interrupted fit replaces nothing.

**Rejected.** Using the ledger alone. A site that is restored from a backup learns of later fits from its mirror, and must
keep publishing from the generator that it has. For the same reason, deleting both files still brings the earlier one back.

**Cost.** 0.5.0 wrote the ID first. A fit that it interrupted between the two writes now counts as a missing header, until
the table is retrained or the `.model` is deleted. Each listing reads the directory twice.

**Test.** `TestDeletedHeaderStillReplacesEarlierArtifacts`, `TestFitAfterABackupReplacesNothingInIt`,
`TestFitThatStoredOnlyItsModelReplacesNothing`.
