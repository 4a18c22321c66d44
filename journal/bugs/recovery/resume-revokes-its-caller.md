# `resume` revokes the operator that runs it

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A restore without archives lost the join of a second operator, whose invitation was open in the backup. `join` refused
its old directory and said to choose another, so it joined with a new key. Its `resume` revoked both keys, failed with `forbidden`,
and left the exchange read-only. Another restore changed nothing (3 of 3 runs). Only the founding operator could resume, so the loss
of that profile leaves no operator. With the first `key.pem`, `resume` succeeded. This is a regression from
[the comparison of keys](used-invitation-redeemed-before-resume.md).

**Cause.** `revokeSecondRedemption` exempts only the last active operator. The founding operator counts as active even if its profile is lost.

**Fix.** `resume` refuses before it would revoke its caller, and says to resume as another operator or to suspend the others.

**Test.** `TestResumeKeepsTheKeyOfItsCaller`.
