# A repeated restore keeps an auditor's certificate from an unauthorized renewal

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** During the first restore, an operator that only the newest archive suspends ran `invite --renew` for an auditor, and
redeemed it in a new directory. After the repeated restore and `resume`, that profile exported the audit trail (3 of 3 runs).
With `--new-key`, it was refused. The same steps for the founding operator gave a key that only a cache of 0.5.0 still served.

**Cause.** [Only operators' joins were recorded](repeated-restore-accepts-an-unauthorized-certificate.md). Release 0.5.0 ignores
`refused_key_digests`.

**Fix.** A restore records the invitations and joins of every role, and a repeated one refuses the unauthorized keys of every role.
`renew-certificate` refuses another key for every member but a node, because `refused_key_digests` would lack that key.

**Cost.** One stored record for each invitation and join during a restore.

**Limit.** A cache of 0.5.0 still serves a refused key. Upgrade it, or run `invite --new-key` for the member.

**Tests.** `TestRepeatedRestoreRefusesAnUnauthorizedRenewalOfAnAuditor` and `TestAuditorCannotRenewItsCertificateForAnotherKey`.
