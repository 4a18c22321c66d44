# A release whose validators had left stayed pending forever

**Found by** a review of 0.5.0's manual and journal (a model).

**How it showed.** The release held a backlog slot and failed the `publishing` status until an operator recalled it.

**Cause.** The roster is frozen at registration, and nothing ended a panel that could no longer decide.

**Fix.** From cluster version 4, the ledger rejects a release once its unanswered validators that are neither suspended nor
removed are too few for a verdict of the fully invited roster. It checks after a suspension, a change of members, scores
that leave the panel pending, and the upgrade. The audit repeats `panel.State.CanReachVerdict` from the trail.

A timeout was rejected: silence proves nothing, and an outage would reject acknowledged batches. The operator suspends a
site that has left.

**Cost.** Suspending a validator in a table of six sites rejects the pending releases that lack its score, even if the
suspension is soon lifted.

**Tests.** `TestReleaseIsRejectedOnceItsQuorumIsImpossible` and the three after it, and
`TestRejectionForALostQuorumIsRecomputed` in the audit.
