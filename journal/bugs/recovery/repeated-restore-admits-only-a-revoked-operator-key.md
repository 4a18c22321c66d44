# A repeated restore can admit only a revoked key of the last operator

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The only active operator had had its key replaced once. During a restore, a newly invited operator replaced
it again. After a repeated restore, only a copy of the profile with the revoked key could run `resume`. The current profile,
the founding profile and both other operators were refused. Without the second replacement, the current profile worked.

**Cause.** `RepeatRestrictions` exempted the last active operator, and left it the archive's `KeyDigest`. It did not apply
the key that the superseded restore had assigned.

**Fix.** If that operator redeemed an `invite --new-key` of the superseded restore, `repeatKeyReplacement` revokes the
archive's key and admits only the new one. A member of the same name in another role passes on no key.

**Cost.** Two more audit events. If the invitation was not yet redeemed, there is no new key, so the revocation is still
undone and `resume` names the operator.

**Tests.** `TestRepeatedRestoreAdmitsTheCurrentKeyOfTheLastOperator`, `TestLastOperatorKeepsItsNewestKeyInEachRepeatedRestore`
and `TestLastOperatorGetsNoKeyOfAReaderWithItsName`.
