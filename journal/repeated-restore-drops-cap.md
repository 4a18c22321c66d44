# A repeated restore drops a cap after a clock correction

**Found by** an independent tester (a model).

**Symptom.** A restore ran with a clock one hour ahead, and was resumed. During the next restore, with a correct clock, `set-cap`
lowered a site's epsilon to 2.5. A removed storage node returned with a newer archive, and the restore was repeated. `resume` said
that `set-cap` need not be repeated, but the cap was 10.

**Cause.** `RepeatLimitsRequests` skipped, without a report, each request whose `TimeMs` preceded the archive's `RestoreID`.

**Fix.** The ledger keeps the IDs of its earlier restores, and each request lists those that exceed its own time. A restore in the
request's history therefore never counts as later. Only cluster version 4 records requests.

**Cost.** One stored integer for each restore.

**Rejected.** Raising each `RestoreID` above its predecessor: two restores of one state would get the same ID, and storage nodes
would not notice the second.

**Still open.** If neither restore has the other in its history, only the clocks order them. That takes a restore with a fast clock
whose only archive is on a node that the next restore removed, and that then returns.

**Tests.** `TestRepeatedRestoreKeepsLimitsAfterAClockCorrection` and `TestLaterRestoreOverridesLimitsAfterAClockCorrection`.
`TestRepeatedRestoreKeepsLimitsOverAnUnknownEarlierRestore` shows the open case in the ledger, and is expected to fail.
