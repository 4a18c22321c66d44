# A site that joined after the backup cannot send its charges again

**Found by** a tester of 0.8.0's development (a model).

**Symptom.** One of its charges was for a table that it had left. The restored exchange refused that charge, the site sent no further one,
and every publish failed with `uncharged`.

**Cause.** `ChargeArtifact` waives the membership only while the account has a `RestoreID`. The restore set that for the accounts of the backup alone.

**Fix.** At cluster version 6, a site that joins a restored pool starts with the `RestoreID`, since the ledger cannot tell it from a lost one.
`resume` and `site status` therefore name it until it has confirmed its charges. A new site makes one more call, by itself.

**Test.** `TestLostSiteResendsAChargeOfATableThatItHasLeft`.
