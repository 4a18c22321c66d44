# A renewal invitation made a revoked key valid again

The independent check of 0.5.0 (a model) found this in its operator area. After an unredeemed `invite --new-key`, `invite --renew`
was redeemed with the old key, and the stolen copy worked again.

**Cause.** The ledger recorded whichever key redeemed a renewal, and no revoked one.

**Fix.** The ledger keeps the digests of revoked keys. That list lacks those of earlier releases, so once a member's key
has been revoked, only `--new-key` changes it, and `--renew` is refused until the member has joined again.

**Cost.** Such a member needs `--new-key` if it loses its directory, even if it is no site.

**Tests.** `TestNoInvitationMakesARevokedKeyValid`, `TestKeyThatWasRevokedBeforeTheUpgradeStaysRevoked`.
