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

**Fix.** A node that compares the directory of an unresumed restore adds that restore's ID to its report. `BeginRestore` records the ID
and the last revision of each unresumed restore that the ledger continues, and `NeedsRecovery` ignores reports up to that revision
with that ID. A report that replaces an earlier one has no ID, because the earlier loss may not be recovered yet.

**Rejected fixes.** Advancing `restoredRevision` would drop the decisions that the first restore has yet to recover. So would a range
of revisions without the ID: it covers lost decisions if the first restore's clock was behind, and the lost suspensions that
release 0.5.0 saved, which get the revision of the restored directory.

**Cost.** One optional field each in `list-lost-decisions`, the saved directory and the restore's baseline. If the stopped node
already reported the same decision during the first restore, `resume` still repeats it, but
[never against its caller](lost-revocation-locks-out-every-operator.md).

**Tests.** `TestSecondRestoreRepeatsNoDecisionThatTheFirstUndid`, `TestSecondRestoreRecoversDecisionsThatTheFirstLacks`,
`TestLostDecisionNamesOnlyAnUnresumedRestore`, `TestDecisionLostBeforeTheFirstRestoreNamesNoRestore`,
`TestLostSuspensionOfRelease5NamesNoRestore`.
