# An unredeemed renewal from 0.5.0 locks its member out during the upgrade

**Found by** an independent tester (a model). Not fixed.

**Symptom.** Release 0.5.0 wrote `invite --renew` for a reader, and the operator cancelled it. After the upgrade's `rotate-keys` and
`retire-keys --force`, the reader was refused with "the ledger does not list this key", and had to join again.

**Cause.** Below cluster version 4, the invitation overwrites the only digest of the member's key. The fix keeps it from then on,
and the upgrade steps do not mention the members that already lost theirs.

**Why it stays open.** Nothing else in the ledger or the audit trail holds the digest. The member's certificate is then the only
evidence of its key, and a thief of the authority's key can issue an equal one, so accepting it would carry forged certificates
through a rotation. A site could prove its signing key instead, which needs a new request and was not built. Other members have no second key.

**Mitigation.** `alliance keys` and `rotate-keys` said that such a member moves when its profile is next used. They now say that
it needs an invitation (`needs_invitation` in JSON), and so do the upgrade steps.

**Tests.** `TestRenewalBeforeClusterVersion4KeepsTheRecordOfTheKey` is expected to fail. `TestKeyStatusNamesMembersThatNeedAnInvitation`.
