# A restore keeps serving after it learns of a newer storage membership

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A restore from an old profile took its quorum from [removed storage nodes](removed-nodes-form-a-restore-quorum.md).
Their replacements started after the replay, and `resume` asked for another restore. The leader still served an operator whose
suspension only the replacements held. That operator ran `resume --allow-new-pool-id`, which made the outdated ledger
writable (2 of 2 runs). If the replacements ran throughout, it was refused.

**Cause.** Only `catchUp` compared a late report with the ledger. `compareNewerNodeArchive` ignores it, because the restore has
changed `RestoreID`, so no loss is recorded.

**Fix.** During a restore, `checkLateMemberships` refuses every member once the coordinator knows a newer membership whose majority
the replay did not compare. As before the replay, only the founding operator can still finish the restore, unless the ledger has
suspended it or admits no key of it. `resume` checks again after it has asked the other nodes. Coordinators and storage nodes
are still served, because `resume --allow-new-pool-id` needs them.

**Cost.** Until `resume`, each request of a member reads `storage-memberships.json`.

**Limits.**

- Members are served until the report arrives. Storage nodes keep serving pinned versions under the restored directory.
- The report stays in a coordinator's memory until `resume` saves it. After a restart before that, the replacements must call again.

**Tests.** `TestRestoreServesNoMemberAfterALateReportOfANewerMembership`, `TestResumeRefusesAnOperatorOnceItFindsANewerMembership`
and `TestFoundingOperatorCanWaiveALateMembership`.
