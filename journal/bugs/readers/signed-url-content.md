# A signed URL served other rows under a new pool ID

Found by the independent check of 0.5.0 (a model), in the contracts.

**Symptom.** After a restore with a new pool ID, a URL returned status 200 and another batch.

**Cause.** The ticket covers the version and the index, which the restored pool had used again.

**Fix.** The gateway compares the URL's file name, which holds the digests of the batch and the model, and otherwise
answers 404. Signing the pool ID would have ended every existing URL at the upgrade.

**Test.** `TestSignedURLServesNoOtherPoolsRows`.
