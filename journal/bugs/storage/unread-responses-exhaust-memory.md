# Unread responses exhausted a node's memory

- **Found by** the independent check of 0.7.0 (a model).
- **Symptom.** One reader called `get-entries` with a response window of 0, and raised a storage node's memory by 3 GiB. A suspended
  reader held 2 GiB at the leader with large heads.
- **Cause.** Only the number of calls was limited. Heads, encoded responses and queued frames were charged to nobody.
- **Fix.** Each is charged to its member, over both protocols, and a query runs in one of the member's few slots. The same calls
  now raise the memory by about 250 MiB. See [the design](../../member-quotas.md), which has the failed first rule.
- **Cost.** A member has 4,096 multiplexed calls at a process, and its queries use at most 4 processors, or a quarter.
- **Tests.** `TestUnreadResponsesDelayOnlyTheQueriesOfTheirMember`, `TestUnreadResponsesOfPollsAreRefusedBeyondTheShare`,
  `TestLargeHeadsOfSixMembersLeaveRoomForAnother`, `TestHeadsAreChargedToTheirCallerUntilItDisconnects`,
  `TestIncompleteFramesAreChargedToTheirCaller`, `TestAbandonedCallsStayCounted`.
