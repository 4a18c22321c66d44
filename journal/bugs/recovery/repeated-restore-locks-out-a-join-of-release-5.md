# A repeated restore locks out a last operator that joined with 0.5.0

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** During the first restore, an operator that only the newest archive revokes or suspends ran `invite --new-key` for the
founding operator, who redeemed it in its own directory with 0.5.0. After the repeated restore, nobody could run `resume`.

**Cause.** That `join` overwrites the earlier key, but sends no [proof of it](repeated-restore-accepts-an-unauthorized-certificate.md).

**Fix.** Open. The ledger gets the same commands if the issuer redeems the invitation itself, so to admit the key would
[give a revoked operator the alliance](repeated-restore-admits-a-revoked-operators-key.md).

**Workaround.** The guide has three, each of which led to a successful `resume`.
None is known if the founder's key had been replaced before, it has no copy of that key, and no other operator has a usable invitation.

**Test.** `TestRepeatedRestoreAdmitsTheKeyOfAJoinOfRelease5` is expected to fail.
