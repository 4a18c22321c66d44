# A restore that 0.5.0 began forgot its removals

**Found by** an independent tester (a model), as a lead from the code.

**Symptom.** After an upgrade in the middle of a restore, a replayed archive undid `remove-node`, removed nodes did not
count as missing archives, and a redeemed invitation stayed open.

**Cause.** These rules read a record that 0.5.0 does not write.

**Fix.** The coordinator adds the record when it starts. Without it, an invitation's time decides whether it predates
the restore.

**Cost.** None. Removals that 0.5.0 itself accepted during the restore remain unknown.

**Test.** `TestRestoreThatRelease050BeganCountsTheRemovedNodes`,
`TestRestoreWithoutABaselineRevokesOnlyTheInvitationsThatPredateIt`.
