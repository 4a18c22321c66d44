# Queued downloads stalled publishing

- **Found by** the independent check of 0.7.0 (a model).
- **Symptom.** While one reader queued 32,000 downloads at each node, other sites' verdicts took 9 to 42 s in place of 0.07 s.
- **Cause.** Each arrival and each end of a transfer scanned all waiting transfers, under the mutex that uploads take.
- **Fix.** Each member has a list for each class, and a heap orders the members. The queue of permits and a connection's queue for
  write space lost their scans too. A member's downloads beyond 512 wait before the window. See [the design](../../member-quotas.md).
- **Cost.** A profile has at most 512 downloads of one class in progress at a server.
- **Tests.** `TestQueuedTransfersOfOneMemberCostAnotherNoComparison`, `TestExcessTransfersWaitInTheirOwnQueueWithInterimResponses`.
