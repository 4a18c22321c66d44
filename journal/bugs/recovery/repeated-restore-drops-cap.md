# A repeated restore drops a cap after a clock correction

**Found by** an independent tester (a model).

**Symptom.** A restore ran with a clock one hour ahead, and was resumed. During the next restore, with a correct clock, `set-cap`
lowered a site's epsilon to 2.5. A removed storage node returned with a newer archive, and the restore was repeated. `resume` said
that `set-cap` need not be repeated, but the cap was 10.

**Cause.** `RepeatLimitsRequests` skipped, without a report, each request whose `TimeMs` preceded the archive's `RestoreID`.

**Fix.** No clock takes part. The ledger keeps the IDs of its earlier restores, and each request lists those in its history. If they
include the archive's last restore, the request is repeated in full.

Otherwise either may be the later one, as when the only archive of a restore is on a node that the next restore removed. The request
then lowers limits but raises none, because a site cannot take back what it spends. A quota that was set during the archive's own
restores stays. `resume` names the site, and asks the operator to check its limits.

**Cost.** One stored integer for each restore, in the ledger and in each request. Between two such restores, the operator may have
to repeat a `set-cap`, even if every clock was correct.

**Rejected.** Raising each `RestoreID` above its predecessor: two restores of one state would get the same ID, and storage nodes
would not notice the second.

**Tests.** `TestRepeatedRestoreKeepsLimitsAfterAClockCorrection`, `TestLaterRestoreOverridesLimitsAfterAClockCorrection`,
`TestRepeatedRestoreKeepsLimitsOverAnUnknownEarlierRestore` and `TestUnorderedRestoresKeepTheLowerCapAtAnyClock`.
