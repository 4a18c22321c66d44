# A restore gave a removed storage node a current certificate

**Found by** an independent tester (a model).

**Symptom.** A node was removed and the keys were retired. A restore of an earlier backup reissued that node's
certificate before the current nodes had started.

**Cause.** One attempt to replay the archives allowed reissues, even if no node had answered.

**Fix.** A restore reissues a certificate only if its ledger has every rotation that the profile has, or contains a
majority of the archives.

**Cost.** If the backup predates a rotation that every answering node has missed too, the restore needs a new pool ID.

**Test.** `TestRestoreReissuesNoCertificateFromADirectoryThatPredatesTheRotation`.
