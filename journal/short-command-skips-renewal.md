# A short `pool` command does not renew its certificate

**Found by** an independent tester (a model). Not fixed. Release 0.5.0 is equally affected.

**Symptom.** With a certificate that was backdated by 300 days, 24 of 30 runs of `pool versions` succeeded without a renewal or
a warning. `pool show` missed 1 of 10 while a coordinator was down. A reader who uses the profile every six months, as the
operations guide says, can thus need a new invitation.

**Cause.** `client.Open` renews in the background, and `Close` cancels that. It then calls `FollowRotation`, which does nothing
without a rotation.

**Possible fix.** Call `RenewCertificateIfDue` in `Close`.

**Test.** `test_short_command_renews_a_due_certificate`.
