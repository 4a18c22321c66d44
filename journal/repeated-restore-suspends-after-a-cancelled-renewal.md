# A repeated restore suspends a member whose unredeemed renewal was cancelled

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** During a restore, the operator ran `invite --renew` and then `cancel-invitation` for an existing reader.
A repeated restore suspended that reader, and `resume` reported "suspended reader again". The newer archive had never held
that invitation. Without the cancellation, the reader stayed active.

**Cause.** `CancelledNames` holds no token digest, so `listRedeemedNames` takes the member's original invitation for the
cancelled one.

**Fix.** Open.

**Test.** `TestRepeatedRestoreSuspendsNoMemberForAnUnredeemedRenewal` is expected to fail.
