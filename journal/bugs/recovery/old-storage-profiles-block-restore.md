# A backup cannot be restored with old copies of the storage nodes' profiles

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** After the loss of every host, `restore` refused storage nodes whose certificates had expired or been retired, and needed at least one
that answered.

**Cause.** Only a coordinator issues a storage node's certificate, and none replaced an expired one. `restore` excused a retired certificate only if the ledger
recorded it, and never counted such a node as an archive.

**Fix.** A restore from a backup to a new pool ID keeps such nodes, and makes them its archives if no other answers. The restored coordinator reissues
their certificates while its epoch change waits. If one then reports a later epoch, the restore lapses. A restore that keeps the ID still refuses them,
because their logs are unknown.

**Cost.** An expired certificate of a storage node is no longer final. The node must be a member, and its key must serve at its address. That does not
authenticate the caller, who may hold a copy of a running node's profile, so only `remove-node` revokes a stolen profile.

**Remains.** A review (by a model) noted that a waiting epoch change reissues an expired or future certificate from a log that may lack the
node's removal. One of three coordinators that starts alone refuses. `TestRolledBackCoordinatorReissuesNoExpiredCertificateOfARemovedNode`, an
expected failure, shows it with a rolled-back majority.
Refusing without a quorum of storage nodes fails `TestExchangeRestartsWithStorageCertificatesThatAreNotValidYet`, since those nodes cannot answer
before they have certificates.

**Tests.** `TestBackupIsRestoredWithOldCopiesOfTheStorageProfiles` and `TestExpiredCertificateIsReissuedOnlyToTheNodeThatServesAtItsAddress`.
