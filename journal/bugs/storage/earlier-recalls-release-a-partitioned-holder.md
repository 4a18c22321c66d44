# Earlier recalls let a running holder leave with the only shards

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** All 14 batches of a sole storage node were recalled for an unrelated reason. Three nodes were then added, and a firewall blocked
their links to the old node in both directions. After about 25 s, `remove-node` said "can be shut down", without a warning. With the node
erased, a pinned version was unreadable (2 of 2 runs). It stayed readable without the firewall. Release 0.5.0 waited.

**Cause.** `isLossAccepted` takes recalls from before the removal as the operator's consent. `remove-node` checks the links only if
`lost_batches` is not empty.

**Fix.** Each storage node notes the pool version at which it finds a leaving node silent (`recordSilence`). `findLossConsent`, which
replaces `isLossAccepted`, also requires that one of the affected batches was recalled from that version on. If all were recalled before,
`lost_batches` names one to recall again, which the ledger already records as a new entry. `remove-node` therefore stops, and names the
broken link while the node answers the operator. No format or ledger rule changes.

A check by the leader would miss a node that is cut off from the leader too. A check in `remove-node` alone comes too late, because the
ledger has then dropped the node.

**Cost.** Removing a dead node whose batches were all recalled before takes one more recall. The version is kept in memory, so a storage
node that restarts before the removal ends, or finds the silence only after the recall, asks for another. The first recall of an affected batch
during the silence, or one that names it, counts as consent whatever its reason, if no other affected batch is unrecalled.

**Tests.** `TestEarlierRecallsDoNotReleaseAPartitionedHolder`, `TestRepeatedRecallReleasesADeadHolder`,
`TestRecallWhileTheLeavingHolderAnswersAcceptsNoLoss`.
