# An unredeemed renewal from 0.5.0 locks its member out during the upgrade

**Found by** an independent tester (a model). Not fixed.

**Symptom.** Release 0.5.0 wrote `invite --renew` for a reader, and the operator cancelled it. After the upgrade's `rotate-keys` and
`retire-keys --force`, the reader was refused with "the ledger does not list this key", and had to join again.

**Cause.** Below cluster version 4, the invitation overwrites the only digest of the member's key. The fix keeps it from then on,
and the upgrade steps do not mention the members that already lost theirs.

**Possible fix.** Name these members in `rotate-keys` or `alliance keys`, and in the upgrade steps.

**Test.** `TestRenewalBeforeClusterVersion4KeepsTheRecordOfTheKey`.
