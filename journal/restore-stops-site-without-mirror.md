# After a restore of the exchange, a site without its mirror cannot publish

**Found by** an independent tester (a model). Not fixed.

**Symptom.** A site published with its mirror unreachable, as the guide promises. After a restore of the exchange that lost nothing,
`site publish` ended with only "context deadline exceeded".

**Cause.** A restore requires `ConfirmCharges`. `synchronizeCharges` starts with `MergeAccount`, which needs the mirror,
although the receipts alone list the charges to confirm.

**Possible fix.** Send and confirm intact receipts without the mirror. Otherwise, state the exception and name it in the error.

**Test.** `TestChargesAreConfirmedAfterARestoreWithoutTheMirror`.
