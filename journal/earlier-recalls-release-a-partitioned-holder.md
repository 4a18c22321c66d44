# Earlier recalls let a running holder leave with the only shards

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** All 14 batches of a sole storage node were recalled for an unrelated reason. Three nodes were then added, and a firewall blocked
their links to the old node in both directions. After about 25 s, `remove-node` said "can be shut down", without a warning. With the node
erased, a pinned version was unreadable (2 of 2 runs). It stayed readable without the firewall. Release 0.5.0 waited.

**Cause.** `isLossAccepted` takes recalls from before the removal as the operator's consent. `remove-node` checks the links only if
`lost_batches` is not empty.

**Fix.** Open, and not attempted. Requiring a recall after the start of the removal would make a dead node unremovable if all its batches
were recalled before. A check in `remove-node` alone comes too late, because the ledger has then dropped the node.

**Test.** `TestEarlierRecallsDoNotReleaseAPartitionedHolder`, an expected failure.
