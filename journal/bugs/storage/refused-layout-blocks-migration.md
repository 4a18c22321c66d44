# A refused layout blocked a migration silently

**Found by** a tester of 0.8.0's development (a model), after a lead of the design review. `remove-node` hung, and no log
named a cause. `ReplaceLayouts` discarded each refusal, so the node proposed the same layout forever.

| Trigger | Cause | Fix |
|---|---|---|
| Add a node, remove an old one, and remove the added one | The move kept a vacant slot without a shard digest | `planSlots` drops vacant slots beyond the previous layout's |
| A node's clock is over a week behind | Only uploads learned the ledger's minimum attempt time | The answers to `ReplaceLayouts` and `AbortAttempts` carry it |

The node now logs refusals. The refusal of a tile goes to the leader, so its writer learns the minimum when it collects
that tile's shard, after 20 s. The minimum rises with each abort, so attempts start a day after it.

**Cost.** Two responses have new optional fields. The ledger's state is unchanged.

**Tests.** `TestNodeKeepsItsSlotAcrossInterruptedMigrations`, `TestAnswersToAWriterWithASlowClockNameTheMinimumAttemptTime`
and `TestRefusedReplacementMovesLaterAttemptsPastTheLedgersMinimum`.
