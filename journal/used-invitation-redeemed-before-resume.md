# A used invitation admits another key before `resume`

**Found by** a developer (a model), and reproduced by an independent tester of 0.6.0 (a model).

**Symptom.** An operator's invitation was open in the backup, and was redeemed afterwards. After a restore without archives, a copy
of it was redeemed with another key before `resume`. That key was still valid after `resume`, which did not name the member
(2 of 2 runs). After `resume`, the second redemption was refused. This is no regression, but a limit of
[the fix of a join before `resume`](join-before-resume-readmits-a-lost-join.md).

**Cause.** The storage nodes report the lost join, but `NeedsRecovery` skips it, because the name is a member again.

**Workaround.** Run `invite --new-key` for each member whose invitation is open in the backup.

**Test.** `TestSecondRedemptionBeforeResumeDoesNotHideALostJoin`, which is expected to fail.
