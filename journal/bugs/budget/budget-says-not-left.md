# `site budget` said that published artifacts had not left the site

**Found by.** The independent check of 0.5.0 (a model), in the site area.

**Symptom.** After a flipped bit in `budget.receipts`, or a restore with a mirror, a published generator was listed as
not registered, with the words "have not left this site".

**Cause.** A missing receipt was taken as proof that the artifact was never used.

**Fix.** The column says `unknown`, with a warning, if the receipts are corrupt, the charge is unconfirmed, or the
artifact is not in the directory. The sentence is gone, because a restored directory cannot know what was used after its
backup.

**Test.** `TestBudgetDoesNotReportALostReceiptAsUnused`.
