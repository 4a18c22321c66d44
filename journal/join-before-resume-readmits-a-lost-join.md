# A join before `resume` readmits the key of a lost join

**Found by** a developer (a model), and reproduced by an independent tester of 0.6.0 (a model).

**Symptom.** A restore without archives lost an operator's join. That name was invited again, and joined with another key before
`resume`. The lost certificate was still valid after `resume`, which did not name the member (2 of 2 runs; also in 0.5.0). If the
name joined after `resume`, it was refused.

If the lost key had been revoked, it was valid from the new join until `resume`, and an operator that it invited stayed active.

**Cause.** `lostMembers` is written only at `resume`, so the join assigns no `KeyDigest`. `NeedsRecovery` then skips the lost join,
because the name is a member.

**Fix.** Open. Let such a member join only after `resume`, or run `invite --new-key` for it.

**Test.** `TestJoinBeforeResumeAdmitsNoKeyOfALostJoin` is expected to fail.
