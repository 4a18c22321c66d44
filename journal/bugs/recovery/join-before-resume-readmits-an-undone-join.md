# A join before `resume` makes the certificate of an undone join valid

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An operator's invitation, which only the newest archive cancels, was redeemed during the first restore. After the
repeated restore, the intended operator joined with a new invitation. `resume` did not name it. The first certificate then suspended
the founding operator (2 of 2 runs). So did one from an invitation by an operator that the archive suspends (2 of 2 runs). If the
intended operator joined after `resume`, the first certificate was refused.

**Cause.** `refuseKey` skips a name that the archive lacks. The lost join is not yet in `lostMembers`, so the second join assigns
no `KeyDigest`, and every certificate with that name is valid.

**Fix.** From cluster version 4, a first join admits only its own key if a superseded restore recorded a join under that name.

**Cost.** Such a member needs `invite --new-key` instead of `--renew` for another key, as if it had joined after `resume`.

A join that a single restore lost has [its own fix](join-before-resume-readmits-a-lost-join.md).

**Test.** `TestJoinBeforeResumeAdmitsNoKeyOfAnUndoneJoin`.
