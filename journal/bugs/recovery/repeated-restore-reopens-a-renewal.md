# A repeated restore reopens a redeemed renewal invitation

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An operator's `invite --renew` predated a restore, and was redeemed during it. A removed storage node returned with a
newer archive, so the restore was repeated. After `resume`, which did not name the member, the used invitation admitted another key
in an empty directory, and that key suspended a reader (2 of 2 runs). A used `invite --new-key` did the same after the
`suspend --lift` that `resume` suggests (2 of 2 runs). If the first restore was resumed, both were refused.

**Cause.** The newer archive has the invitation open. `RepeatCancellations` ends only those of `CancelledNames`, and
`listMissingDecisions` finds a lost join only for a name that the archive lacks as a member. Neither reads the `accessJoin` records
of the superseded restore, which hold the redeemed token's digest.

**Fix.** `RepeatRenewals` ends each open renewal invitation whose token digest matches an `accessJoin`. If the member is not
suspended and admits that key, the invitation is recorded as redeemed by it. A last operator that lost the response can therefore
repeat the join, which a cancellation would prevent. Any other, including each `invite --new-key`, is cancelled, and `resume` names
it. Such a member was already refused until another operator acted. The change is made outside the log, so no command replays
differently.

**Cost.** A member that redeemed an `invite --new-key` during the superseded restore needs another one, as the recovery guide says.

**Limit.** Below cluster version 4, a restore records no join, so the invitation reopens. Run `cancel-invitation` for it.

**Tests.** `TestRepeatedRestoreDoesNotReopenARedeemedRenewal`, `TestLastOperatorRepeatsItsRenewalAfterEachRepeatedRestore`,
`TestRepeatedRestoreCancelsTheRedeemedRenewalOfASuspendedMember` and `TestRepeatedRestoreCancelsARedeemedKeyReplacement` fail
without the fix. `TestRepeatedRestoreKeepsALaterInvitationOpen` checks that an unused invitation stays open.
