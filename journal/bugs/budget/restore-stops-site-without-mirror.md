# After a restore of the exchange, a site without its mirror could not publish

**Found by** an independent tester (a model).

**Symptom.** A site published with its mirror unreachable, as the guide promises. After a restore of the exchange that lost nothing,
`site publish` ended with only "context deadline exceeded".

**Cause.** A restore requires `ConfirmCharges`. `synchronizeCharges` started with `MergeAccount`, which needs the mirror,
although the receipts alone list the charges to confirm.

**Fix.** If the ledger cannot be updated, for any reason, the site still sends and confirms its intact receipts. With the
mirror it would send the same charges, also from an old backup. Adding a receipt still needs the mirror, which may hold later
charges and a lower cap.

**Limit.** The confirmation still waits for the mirror if the receipts are corrupt, or if unconfirmed charges from
earlier corrupt receipts would now become receipts.

**Test.** `TestChargesAreConfirmedAfterARestoreWithoutTheMirror`, `TestOnlyReceiptsAreResentWithoutTheLedger`,
`TestOldBackupWithoutTheMirrorChargesNothingUnderItsOutdatedCap`.
