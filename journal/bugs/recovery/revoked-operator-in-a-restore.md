# A revoked operator key resumed a restore, or removed its storage nodes

**Found by** an independent tester (a model).

**Symptom.** A key that was revoked after the backup ran `resume --allow-new-pool-id` before the storage nodes started,
and so undid its revocation and every later command. It could also remove nodes, which the replay of the archives then
repeated.

**Cause.** Every operator in the backup's directory could call the routes that finish a restore.

**Fix.** Until the restored state contains a majority of the archives, only the founding operator is served, who holds
the authority's key anyway. Other operators take its place if the restored ledger has suspended it or revoked its key. A
restore without any archive still accepts a revoked key until `resume`, which is a known issue.

**Cost.** After the loss of half of the storage nodes, a restore needs the founding operator's profile.

**Test.** `TestRevokedOperatorChangesNoRestoreBeforeTheArchivesAnswer`.
