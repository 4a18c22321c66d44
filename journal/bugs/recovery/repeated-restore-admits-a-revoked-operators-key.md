# A revoked operator key takes the founder's name in a repeated restore

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A restore lacked the only archive with an unredeemed `invite --new-key` of a second operator. The holder of that
operator's revoked key ran `invite --new-key` for the founding operator, and redeemed the invitation. The archive then returned.
The repeated restore revoked the founder's own key, so only that holder could run `resume`, under the founder's name. `resume`
did not mention the key (2 of 2 runs). If the invitation was not redeemed, the founder's key stayed valid.

**Cause.** `RepeatRestrictions` [skipped the replacement](repeated-restore-admits-a-suspended-operators-key.md) only if the archive
suspended an operator who could act during the first restore. It did not check whether the archive revokes that operator's key.

**Fix.** A replacement is repeated only if [the archive authorizes its issuer's key](unrelated-suspension-undoes-a-key-replacement.md).
The founder keeps its key, and `resume` names it. If that key was never replaced,
[a list of refused keys excludes the other certificate](repeated-restore-accepts-an-unauthorized-certificate.md).

**Test.** `TestRepeatedRestoreRepeatsNoKeyReplacementOfARevokedKey`.
