# A repeated restore refuses a key that was valid before its renewal

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A reader had two valid directories, after an `invite --renew`. During a first restore, the older one redeemed
another renewal, from an operator that only the newest archive suspends. Its key did not change. After the repeated restore,
that key was revoked, and `resume` did not say so (2 of 2 runs). With the founding operator's invitation, it stayed valid.

**Cause.** `listUnauthorizedKeys` takes only the key of a reader's last archived join as its own. This is a regression from
[refusing the keys of every role](repeated-restore-keeps-an-unauthorized-renewal.md).

**Fix.** From cluster version 4, a renewal with another key records the previous one in `earlierKeys`. Each of those that the archive
admits counts as the member's own. `resume` names each member with a refused key.

**Cost.** One stored digest for each renewal with another key.

**Limit.** Below cluster version 4, a renewal invitation overwrites the record of the earlier key, and those commands must replay
to the same state. The ledger cannot distinguish such a key from an unauthorized one, so it is still refused. Use the newer directory.

**Test.** `TestRepeatedRestoreKeepsAKeyThatWasValidBeforeItsRenewal`.
`TestRepeatedRestoreKeepsAKeyRenewedBeforeClusterVersion4` shows the limit, and is expected to fail.
