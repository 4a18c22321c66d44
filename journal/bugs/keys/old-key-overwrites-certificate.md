# A dashboard with the operator's replaced key corrupts the operator's profile

**Found by** an independent tester (a model).

**Symptom.** `cirrus dashboard` ran with the founding operator's profile. The operator redeemed an `invite --new-key` in that directory, and
ran `rotate-keys` and `retire-keys --force`. `alliance members` then failed with "private key does not match public key", also after
the dashboard was stopped. It showed in 3 of 3 runs, and in 0.5.0, but not without the dashboard.

**Cause.** The dashboard keeps the revoked key in memory. When it learns of the rotation, `issueOwnCertificate` certifies that key with the
new authority's secrets from the directory. `saveCertificates` writes `certificate.pem` without comparing it with `key.pem`.

**Fix.** `saveCertificates` writes nothing if `key.pem` holds another key than the certificate's.

**Cost.** One more read for each saved certificate.

**Limit.** Processes share no lock on a profile, so a `join` that replaces the key between the check and the write can still cause
the mismatch. Repeating `cirrus join` with the same invitation repairs it.

**Test.** `TestProcessWithAReplacedKeyKeepsTheSavedCertificate`.
