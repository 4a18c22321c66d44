# Before `resume`, an invitation can be redeemed but not cancelled

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A restored exchange refused `cancel-invitation` and `invite --new-key` with `not_ready`. The holder of the
invitation then joined as an operator. After `resume`, the cancellation worked. For a restore without archives, the recovery
guide says to repeat the lost operator actions before `resume`.

**Cause.** `commandsDuringRestore` has `invite` and `join`, but neither `cancel-invitation` nor `replace-key`.

**Fix.** Open.

**Test.** `TestInvitationsAndKeysCanBeRevokedBeforeResume` is expected to fail.
