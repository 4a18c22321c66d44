# A repeated restore reopens a redeemed renewal invitation

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An operator's `invite --renew` predated a restore, and was redeemed during it. A removed storage node returned with a
newer archive, so the restore was repeated. After `resume`, which did not name the member, the used invitation admitted another key
in an empty directory, and that key suspended a reader (2 of 2 runs). A used `invite --new-key` did the same after the
`suspend --lift` that `resume` suggests (2 of 2 runs). If the first restore was resumed, both were refused.

**Cause.** The newer archive has the invitation open. `RepeatCancellations` ends only those of `CancelledNames`, and
`listMissingDecisions` finds a lost join only for a name that the archive lacks as a member. Neither reads the `accessJoin` records
of the superseded restore, which hold the redeemed token's digest.

**Workaround.** After a repeated restore, run `cancel-invitation` for each used invitation that `alliance members` lists.

**Test.** `TestRepeatedRestoreDoesNotReopenARedeemedRenewal`, which is expected to fail.
