# After a leader change, `resume` omits a member that it revoked

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** After a restore without archives, a second key redeemed an invitation. `resume` revoked both keys, but printed only its
refusal, because a storage node was down. The leader then restarted. The next `resume` printed only that the exchange is writable,
and `members` listed the member as `active` (2 of 2 runs). It also omitted that it had found no archive, and that later operator
commands must be repeated. Without the restart, it printed both.

**Cause.** `restoreReport` keeps `lacksArchives` and the lines of `recoverDecisions` only in the leader's memory.

**Workaround.** Search every coordinator's log for lines that contain "the restore".

**Test.** `TestResumeNamesAMemberThatAnEarlierLeaderRevoked`, which is expected to fail.
