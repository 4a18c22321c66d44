# A repeated restore suspends a member whose unredeemed renewal was cancelled

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** During a restore, the operator ran `invite --renew` and then `cancel-invitation` for an existing reader.
A repeated restore suspended that reader, and `resume` reported "suspended reader again". The newer archive had never held
that invitation. Without the cancellation, the reader stayed active.

**Cause.** `CancelledNames` holds no token digest, so `listRedeemedNames` took the member's original invitation for the
cancelled one.

**Fix.** The restore's baseline records the invitations that were already redeemed. A repeated restore suspends no member
for one of those. It compares tokens, because the holder of a stolen key can redeem a renewal with that same key.

**Cost.** The baseline grows by a name and a digest for each invited member. A member that redeemed any later invitation
in the newer archive is still suspended, and `resume` names it.

**Tests.** `TestRepeatedRestoreSuspendsNoMemberForAnUnredeemedRenewal` and
`TestCancelledRenewalSuspendsOnlyAMemberThatRedeemedAnotherInvitation`.
