# A repeated restore keeps an auditor's certificate from an unauthorized renewal

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** During the first restore, an operator that only the newest archive suspends ran `invite --renew` for an auditor, and
redeemed it in a new directory. After the repeated restore and `resume`, that profile exported the audit trail (3 of 3 runs).
With `--new-key`, it was refused. The same steps for the founding operator gave a key that only a cache of 0.5.0 still served.

**Cause.** [Only operators' joins are recorded](repeated-restore-accepts-an-unauthorized-certificate.md). Release 0.5.0 ignores
`refused_key_digests`.

**Fix.** Open. Run `invite --new-key` for the member, and upgrade the caches.

**Test.** `TestRepeatedRestoreRefusesAnUnauthorizedRenewalOfAnAuditor` is expected to fail.
