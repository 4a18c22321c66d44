# A leader with a fast clock locks members out

**Found by** an independent tester (a model).

**Symptom.** The leader's clock was 30 days ahead, and `alliance status` passed. After `rotate-keys`, every site and storage
node had a certificate that started 29 days later. No publish succeeded, also after the clock was corrected.

A leader that was 200 days ahead for 70 s renewed its own certificate. It kept leading over its open connections, and no
member could connect until it was stopped. It did not rejoin, even with an empty disk.

**Cause.** `IssueCertificate` dates a certificate by the issuer's clock, less one day. `InstallCertificate` saves it without
checking `NotBefore`, and neither `IsRenewalDue` nor `issueOwnCertificate` replaces one that is not valid yet.

**Still open.** A member could refuse such a certificate, and replace one that it already has. Starting each certificate at
its authority's `NotBefore` would remove the dependence.

**Test.** `TestFutureCertificateDoesNotReplaceAValidOne` is expected to fail.
