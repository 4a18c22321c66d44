# After a new pool ID, an intact coordinator stayed out, and nothing said why

**Found by** a tester of 0.8.0's fixes (a model). No release has it.

**How it showed.** A coordinator was down during a restore to a new pool ID, and its ledger had a later epoch than the backup. It stayed
out, as designed, but logged nothing, and the status called it unavailable.

**Cause.** `answerPoll` dropped its polls. It saw a leader, so it started no copy, which would have logged a refusal. While a leader
answered, the status asked no coordinator for a reason.

**Fix.** The leader replies with `IsRefused`, but only once its restore is acknowledged: until then the restore may lapse, and the
refused ledger may be the one to keep. The coordinator logs the advice once, and gives it in its refusals until 2 s after the last such
reply. The status asks each unhealthy coordinator, and prints a conclusive reason. No decision of the protocol depends on the reply.

**Wrong guess.** The first test restored with every archive voter. Such a restore fences the earlier history and gives all of it up, so
the coordinator joined.

**Tests.** `TestCoordinatorThatARestoreHasNotGivenUpExplainsWhyItStaysOut`, `TestCoordinatorThatCannotFollowTheLeaderGivesItsReason`.
