# A repeated restore accepts the certificate of a key replacement that it undid

**Found by** a developer of 0.6.0 (a model), in the output of a tester's scripts.

**Symptom.** An operator that only the newest archive [suspends](repeated-restore-admits-a-suspended-operators-key.md) or
[revokes](repeated-restore-admits-a-revoked-operators-key.md) replaced the founding operator's key during the first restore.
The repeated restore undoes that, and `resume` names the founder. Both the founder's key and the replacement can then run
`resume` (2 of 2 runs).

**Cause.** A member whose key was never replaced has no `KeyDigest`, so every certificate with its name is valid. The ledger
does not know the founder's own key, because the founder issues its own certificate.

**Fix.** Open, and not attempted. It needs a list of refused keys in the directory, which every node must check. To revoke the
certificate, invite a second operator and let it run `invite --new-key` for the founder.

**Test.** `TestRepeatedRestoreRefusesTheCertificateOfAnUnauthorizedKeyReplacement` is expected to fail.
