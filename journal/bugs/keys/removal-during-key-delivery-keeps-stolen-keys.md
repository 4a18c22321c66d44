# A coordinator that is removed during `rotate-keys` keeps the new keys

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** While `rotate-keys` waited for a restarting coordinator, `remove-node` removed one that already had the new secrets.
Both succeeded. The theft procedure's `rotate-keys` and `retire-keys --force` then exited with 0, although the removed
coordinator held the current secrets (2 of 2 runs). If the removal followed the first `rotate-keys`, the repeat was refused.
The commands must overlap, and `rotate-keys` waits at most 3 s for each coordinator.

**Cause.** `ChangeKeys` accepts a list of recipients that includes a removed coordinator. `CheckNodesSinceIntroduction`
[reads only the events](unfinished-rotation-keeps-stolen-keys.md) after the introduction, but the delivery precedes it.

**Fix.** From cluster version 4, the ledger refuses that introduction. A repeat of `rotate-keys` creates other keys.

**Test.** `TestRotationIsRefusedAfterARemovalDuringItsDelivery`.
