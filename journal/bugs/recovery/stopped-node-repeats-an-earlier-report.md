# A storage node that missed a readmission makes `resume` undo it

**Found by** an independent tester of 0.6.0 (a model). It includes the open limit of
[an earlier fix](outdated-node-revokes-the-last-operator.md).

**Symptom.** One of three storage nodes missed a deputy's key replacement, and ran briefly after a restore. It then missed a second
replacement, and returned after a second restore. Both restores replayed every command, but `resume` revoked and suspended the deputy
(3 of 3 runs). Nothing was repeated if the node saw the first replacement. Release 0.5.0 refuses `invite --new-key` before `resume`.

A single restore without archives can undo a `suspend --lift`. The node reported a lost suspension, and was stopped while the operator
repeated and lifted it. `resume` suspended the member again (2 of 2 runs, and with release 0.5.0). A node that was added after the
backup has the same effect without a fault, because it gets no directory before its `add-node` is repeated.

`resume` names each such member, and `invite --new-key` and `suspend --lift` readmit it.

**Cause.** `findLostDecisions` gives no restore ID to a report that replaces an earlier one, even if the ledger ignores that one.
`NeedsRecovery` recognizes a repeated revocation with `hasLaterKeyReplacement`, but a repeated suspension only while it lasts.

**Suggested fix.** Keep the earlier report beside the one with the restore ID, so that the ledger judges each. Record the suspensions
that an unresumed restore has applied, and ignore a report from before `StartRevision` for those members.

**Tests.** `TestSecondRestoreKeepsAKeyAfterAnEarlierReport` and `TestResumeKeepsALiftThatAStoppedNodeMissed`, expected failures.
