# A lost revocation of the only restored operator locks everyone out

**Found by** an independent tester of 0.6.0 (a model), who noticed the missing check, and the developer who reproduced it.

**Symptom.** After the backup, a second operator joined and ran `invite --new-key` for the founder. A restore without archives lost
both. The founder's `resume` revoked its own key, and no operator remained to resume or to invite one. Release 0.5.0 refused with
"an operator cannot suspend itself", and an operator that the founder then invited could resume.

**Cause.** `repeatDecision` proposed `RecoverRevocation` for any member. Unlike `ReplaceKey` and `SetSuspension`, that command accepts
its own caller.

**Fix.** `resume` refuses before it would repeat the revocation of its caller, and says to resume as another operator.

**Cost.** The revoked key stays valid until that other operator runs `resume`.

**Test.** `TestLostRevocationOfTheOnlyOperatorNeedsAnotherOperator`.
