# A short `pool` command does not renew its certificate

**Found by** an independent tester (a model). Release 0.5.0 is equally affected.

**Symptom.** With a certificate that was backdated by 300 days, 24 of 30 runs of `pool versions` succeeded without a renewal or
a warning. `pool show` missed 1 of 10 while a coordinator was down. A reader who uses the profile every six months, as the
operations guide says, can thus need a new invitation.

**Cause.** `client.Open` renews in the background, and `Close` cancelled that. It then called `FollowRotation`, which does nothing
without a rotation.

**Fix.** `Close` calls `RenewCertificateIfDue`, and warns if a due certificate was not renewed.

**Cost.** While a renewal is due and no leader answers, `Close` takes up to 2 s longer.

**Test.** `test_short_command_renews_a_due_certificate`.
