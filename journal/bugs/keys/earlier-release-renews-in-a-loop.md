# A member of 0.5.0 with a fast clock renews its certificate in a loop

**Found by** an independent tester (a model). Not fixed. The [fix of future-dated certificates](../operations/future-dated-certificates.md)
introduced it.

**Symptom.** A site of 0.5.0 whose clock was 40 days ahead wrote over 400 certificates a second. That took half a core at the site,
and half a core at the leader. With nodes of 0.5.0, it did not renew.

**Cause.** 0.5.0 renews at the midpoint of the validity, and checks again as soon as it has installed a certificate. A certificate
starts 300 days before its issue, so a skew of 33 days makes a new one due. Before, that took 182 days.

**Rejected.** A rate limit for each member at the leader. Jobs with their own copies of one profile all renew at once, and it would refuse them.

**Test.** `TestNewCertificateIsNotDueAtAnEarlierReleaseWithAFastClock` is expected to fail.
