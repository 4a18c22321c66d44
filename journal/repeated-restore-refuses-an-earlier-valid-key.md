# A repeated restore refuses a key that was valid before its renewal

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A reader had two valid directories, after an `invite --renew`. During a first restore, the older one redeemed
another renewal, from an operator that only the newest archive suspends. Its key did not change. After the repeated restore,
that key was revoked, and `resume` did not say so (2 of 2 runs). With the founding operator's invitation, it stayed valid.

**Cause.** `listUnauthorizedKeys` takes only the key of a reader's last archived join as its own. This is a regression from
[refusing the keys of every role](repeated-restore-keeps-an-unauthorized-renewal.md).

**Fix.** Open. Use the newer directory.

**Test.** `TestRepeatedRestoreKeepsAKeyThatWasValidBeforeItsRenewal` is expected to fail.
