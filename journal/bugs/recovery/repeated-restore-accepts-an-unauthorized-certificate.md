# A repeated restore accepts the certificate of a key replacement that it undid

**Found by** a developer of 0.6.0 (a model), in the output of a tester's scripts.

**Symptom.** An operator that only the newest archive [suspends](repeated-restore-admits-a-suspended-operators-key.md) or
[revokes](repeated-restore-admits-a-revoked-operators-key.md) replaced the founding operator's key during the first restore.
The repeated restore undoes that, and `resume` names the founder. Both the founder's key and the replacement can then run
`resume` (2 of 2 runs).

**Cause.** A member whose key was never replaced has no `KeyDigest`, so every certificate with its name is valid. The ledger
does not know the founder's own key, because the founder issues its own certificate.

**Fix.** From cluster version 4, a repeated restore lists the key of each unauthorized join, also by `invite --renew`, in the
operator's `refused_key_digests`, which every node checks. `renew-certificate` refuses an operator's request for another key,
because the list would lack that key.

The founder may redeem the unauthorized invitation itself, so to refuse every such key would lock it out. Two kinds stay valid:

- The operator's own key. For the founder, the ledger records the key of its first command at version 4.
- A key that overwrote it. `join` signs the new key's digest with the key that it finds in the directory.

**Cost.** One new field each in the directory, the join request and the join command. The last operator has no valid key if it
redeemed an unauthorized `invite --new-key` without that signature and kept no copy of its earlier key: it had lost its
directory, or [ran `join` of 0.5.0](repeated-restore-locks-out-a-join-of-release-5.md). The ledger cannot tell that from a theft.

**Limits.** These were reproduced only in unit tests.

- Nothing is refused for a founder that sent no command at version 4, neither in the archive nor before the join.
- Storage nodes do not report a lost refusal, so a later restore without any archive that has it admits the key again.

**Tests.** `TestRepeatedRestoreRefusesTheCertificateOfAnUnauthorizedKeyReplacement`,
`TestRepeatedRestoreRefusesNoKeyOfTheOperatorItself`,
`TestRepeatedRestoreAdmitsAnUnauthorizedReplacementOnlyForTheHolderOfThePreviousKey` and
`TestOperatorCannotRenewItsCertificateForAnotherKey`.
`TestRepeatedRestoreRefusesAnUnauthorizedKeyOfAnInactiveFounder` and `TestNodeReportsARefusedKeyThatARestoreLost` show the limits,
and are expected to fail.
