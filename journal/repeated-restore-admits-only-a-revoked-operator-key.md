# A repeated restore can admit only a revoked key of the last operator

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The only active operator had had its key replaced once. During a restore, a newly invited operator replaced
it again. After a repeated restore, only a copy of the profile with the revoked key could run `resume`. The current profile,
the founding profile and both other operators were refused. Without the second replacement, the current profile worked.

**Cause.** `RepeatRestrictions` exempts the last active operator, and leaves it the archive's `KeyDigest`. It does not apply
the key that the superseded restore had assigned.

**Fix.** Open.

**Test.** `TestRepeatedRestoreAdmitsTheCurrentKeyOfTheLastOperator` is expected to fail.
