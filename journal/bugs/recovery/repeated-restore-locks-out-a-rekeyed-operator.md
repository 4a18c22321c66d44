# A repeated restore locks out a last operator whose key was replaced before

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The founding operator's key had been replaced once, before the backup. During the first restore, an operator whose key
only the newest archive revokes ran `invite --new-key` for the founder, who redeemed it in its own directory. After the repeated
restore no operator had a valid key, so nobody could run `resume` (2 of 2 runs). The [guide](../../../docs/guide/recovery.md) says that
such a key is not refused. Without the earlier replacement, `resume` succeeded.

The same steps passed before [replacements needed an authorized issuer](unrelated-suspension-undoes-a-key-replacement.md). If the
archive suspends the issuer instead, they failed before too.

**Cause.** The proof of the previous key only keeps a key out of `RefusedKeyDigests`. An operator with a `KeyDigest` keeps the
archive's, whose private key `join` has overwritten.

**Fix.** `findSuccessorKey` follows the proofs from the key that the last operator would keep, which is the archive's or that of an
authorized replacement. The last successor that the archive does not revoke becomes its only valid key.

**Cost.** A copy of the directory from before that join is no longer valid. A [join of 0.5.0](repeated-restore-locks-out-a-join-of-release-5.md)
sends no proof.

**Tests.** `TestRepeatedRestoreAdmitsTheKeyThatOverwroteAReplacementKey` and `TestRepeatedRestoreAdmitsOnlySuccessorsOfTheAdmittedKey`.
