# After a second restore, an outdated storage node makes `resume` revoke the last operator

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** One of three storage nodes stopped between a restore and `resume`. A deputy operator then redeemed its `invite --new-key`,
and suspended the founder. The coordinators lost their disks again. The second restore replayed all of that, and the stopped node was
removed. It returned before `resume`, which then revoked the deputy's new key. No operator could resume, even after a third restore
(2 of 2 runs). With an active founder, the deputy was revoked and suspended, and a `suspend --lift` was undone likewise (2 of 2 runs each).

The same steps passed with the node running, and with release 0.5.0. They also passed if the node returned during the replay, because it
then copies the first restore's last directory from its peers. One random run lost a `suspend --lift` with no node down, when the
coordinators were killed right after it.

**Cause.** The node compares a directory of the first restore with one of the second, and reports the difference as a lost decision.
`NeedsRecovery` ignores reports only up to `restoredRevision`, which `BeginRestore` does not advance for an unresumed ledger. It protects
the last active operator only from a lost join.

**Suggested fix.** `BeginRestore` records the range of revisions of each unresumed restore that the ledger contains, and `NeedsRecovery`
ignores reports in those ranges. Advancing `restoredRevision` would drop the decisions that the first restore has yet to recover.

**Test.** `TestSecondRestoreRepeatsNoDecisionThatTheFirstUndid`, an expected failure.
