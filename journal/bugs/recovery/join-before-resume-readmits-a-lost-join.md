# A join before `resume` readmits the key of a lost join

**Found by** a developer (a model), and reproduced by an independent tester of 0.6.0 (a model).

**Symptom.** A restore without archives lost an operator's join. That name was invited again, and joined with another key before
`resume`. The lost certificate was still valid after `resume`, which did not name the member (2 of 2 runs; also in 0.5.0). If the
name joined after `resume`, it was refused.

If the lost key had been revoked, it was valid from the new join until `resume`, and an operator that it invited stayed active.

**Cause.** `lostMembers` is written only at `resume`, so the join assigns no `KeyDigest`. `NeedsRecovery` then skips the lost join,
because the name is a member.

**Fix.** From cluster version 4, a first join before `resume` admits only its own key, if its invitation was written since the
restore. The baseline records that key, so a repeated restore does not treat it as a revocation. Storage nodes keep a lost
revocation across such a join, because the join may use the revoked key.

**Cost.** Such a member, even one with a new name, needs `invite --new-key` instead of `--renew` for another key. If a later
restore without archives loses that join too, it treats the key as a replaced one.

**Limits.** These follow from the code, and were not reproduced. A join below cluster version 4 still admits every key of its name.
So does a second redemption of an invitation that is open in the backup, because it would otherwise exclude the member that redeemed
it first. Run `invite --new-key` for such a member, unless [`resume` revokes its keys](used-invitation-redeemed-before-resume.md).

**Tests.** `TestJoinBeforeResumeAdmitsNoKeyOfALostJoin`, `TestRepeatedRestoreTreatsNoFirstJoinAsARevocation` and
`TestJoinBeforeResumeKeepsALostRevocation`.
