# A founder with a replaced key left a restore to revoked operators

**Found by** an independent tester (a model).

**Symptom.** Once the founding operator's key had been replaced, a restore served every operator in the backup before
the archives answered, also one that was revoked later.

**Cause.** The check took any replaced key for a revoked one without a successor.

**Fix.** Other operators take the founder's place only while it is suspended, or has not joined with a new key. A
revoked key is still served then, which is a known issue.

**Test.** `TestFounderWithAReplacedKeyLeavesNoRestoreToARevokedOperator`.
