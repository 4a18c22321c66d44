# A restore keeps serving after it learns of a newer storage membership

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A restore from an old profile took its quorum from [removed storage nodes](removed-nodes-form-a-restore-quorum.md).
Their replacements started after the replay, and `resume` asked for another restore. The leader still served an operator whose
suspension only the replacements held. That operator ran `resume --allow-new-pool-id`, which made the outdated ledger
writable (2 of 2 runs). If the replacements ran throughout, it was refused.

**Cause.** Only `catchUp` compares a late report with the ledger. `compareNewerNodeArchive` ignores it, because the restore has
changed `RestoreID`, so no loss is recorded.

**Fix.** None yet.

**Test.** `TestRestoreServesNoMemberAfterALateReportOfANewerMembership` is expected to fail.
