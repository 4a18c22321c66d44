# A leader with a fast clock locks members out

**Found by** an independent tester (a model).

**Symptom.** The leader's clock was 30 days ahead, and `alliance status` passed. After `rotate-keys`, every site and storage
node had a certificate that started 29 days later. No publish succeeded, also after the clock was corrected.

A leader that was 200 days ahead for 70 s renewed its own certificate. It kept leading over its open connections, and no
member could connect until it was stopped. It did not rejoin, even with an empty disk.

**Cause.** `IssueCertificate` dated a certificate by the issuer's clock, less one day. `InstallCertificate` saved it without
checking `NotBefore`, and nothing replaced one that was not valid yet. A new authority depended on the operator's clock in the same way.

**Fix.**

- A certificate starts 300 days before its issue, and a new authority in 1970. Renewal is due half a year before the expiry.
- A member refuses an issued certificate that is invalid by its own clock, and asks again.
- A member replaces a certificate that is not valid yet through `reissue-certificate`, which checks its key against the ledger.
  A holder of the authority's key issues its own, now also while it runs.
- With only those changes, a leader that was 400 days ahead still refused every member as expired, and kept leading. A leader now
  reads the other voters' `Date` headers every 5 s, and transfers the leadership if a majority differ by over a day in one direction.
- A member whose new certificate was due at once, by a wrong clock, would have renewed without a pause. It now waits a minute.

**Rejected.** Starting each certificate at its authority's `NotBefore`. Earlier releases renew at the midpoint of the validity, so
they would renew in a loop once the authority is a year old.

**Cost.** Members of earlier releases renew every 32 days. The leader makes one more TLS handshake with each voter every 5 s.
With one or two coordinators, no majority can show that the leader's clock is wrong.

**Tests.** `TestFutureCertificateDoesNotReplaceAValidOne`, `TestCertificateStaysValidAtAnyIssuerClock`, `TestAuthorityOfAFastClockIsValid`,
`TestCoordinatorReplacesItsFutureCertificateAtStart`, `TestMemberReplacesAFutureCertificate`, `TestRenewalIsDueAfterHalfOfTheLifetime`,
`TestLeaderWithAWrongClockStepsDown`.
`TestLeaderOfTwoCoordinatorsDetectsItsWrongClock` is expected to fail.
