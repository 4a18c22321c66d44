# Earlier recalls let a running holder leave with the only shards

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** All 14 batches of a sole storage node were recalled for an unrelated reason. Three nodes were then added, and a firewall blocked
their links to the old node in both directions. After about 25 s, `remove-node` said "can be shut down", without a warning. With the node
erased, a pinned version was unreadable (2 of 2 runs). It stayed readable without the firewall. Release 0.5.0 waited.

**Cause.** `isLossAccepted` takes recalls from before the removal as the operator's consent. `remove-node` checks the links only if
`lost_batches` is not empty.

**Suggested fix.** Before it reports success, `remove-node` checks the links of a leaving node that answers, even without `lost_batches`.

**Test.** `TestEarlierRecallsDoNotReleaseAPartitionedHolder`, an expected failure.
