# Before `resume`, an invitation could be redeemed but not cancelled

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A restored exchange refused `cancel-invitation` and `invite --new-key` with `not_ready`. The holder of the
invitation then joined as an operator. After `resume`, the cancellation worked. For a restore without archives, the recovery
guide says to repeat the lost operator actions before `resume`.

**Cause.** `commandsDuringRestore` had `invite` and `join`, but neither `cancel-invitation` nor `replace-key`.

**Fix.** From cluster version 4, a restored ledger runs both, as soon as it runs `join`. It records their names in the
restore's baseline. A repeated restore that continues from a newer archive cancels the open invitations of those names and
revokes the keys again, before it serves a member. If the invitation was redeemed in that archive, it suspends the member.
A repeat of a `replace-key` request from before the restore is still refused, because it has no such record.

**Cost.** Below cluster version 4 both commands are still refused, because 0.5.0 must replay the same log. There, another
`invite` of the name ends the earlier invitation, and `suspend` excludes a member. A repeated restore cannot tell who
redeemed an invitation, so it may suspend a legitimate member; `resume` names it.

**Tests.** `TestInvitationsAndKeysCanBeRevokedBeforeResume`, `TestRepeatedRestoreKeepsACancellationAndARevocationBeforeResume`,
`TestThirdRestoreRepeatsACancellationOrSuspendsItsMember`, `TestRepeatedRestoreKeepsTheReplacementOfAnUnassignedKey` and
`TestRestoreRefusesRevocationsBelowClusterVersion4`.
