# An exchange could exhaust a site's local cap with invented charges

**Found by.** The privacy review, under its remaining limits.

**Symptom.** Any charge in the site's account entered the local ledger for good, even above the cap.

**Cause.** A restored site must learn its forgotten charges from the exchange, and could not tell them from invented
ones.

**Fix.** The last 8 bytes of a new artifact ID are a MAC of the ID, kind, table and cost under the site's secret.
Charges from an earlier key or release have none, so the first account after a join or an upgrade is still trusted, and
the ledger records that it was. After that, an unknown charge without a valid MAC is logged and ignored. An honest
exchange still counts it against the local cap that accompanies each charge. The one trusted account remains a gap: a
new directory has no secret with which to check it.

**Rejected.** Ignoring every charge without a MAC would forget real ones after an upgrade or a new key, which is the
unsafe direction.

**Test.** `TestInventedChargesDoNotExhaustTheLocalCap`, `TestRestoredSiteRecognizesOnlyItsOwnCharges`,
`TestAccountIsTrustedOnlyOnceAfterEachJoin`.
`TestInventedChargesInTheFirstAccountAreIgnored` is expected to fail.
