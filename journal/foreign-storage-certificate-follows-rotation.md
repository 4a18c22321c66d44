# A stolen authority's key for a storage node follows a rotation

**Found by** an independent tester (a model). Not fixed.

**Symptom.** After one rotation, a copy of a coordinator's secrets issued a certificate for `storage-1` with a new key, and called
`confirm-generation` once. The operator then removed that coordinator, rotated and retired. The foreign key got a certificate and the
ticket key of generation 3, and the real `storage-1` was refused. `alliance keys` listed the node as moved, and the call leaves
no audit event. Only `alliance status` showed the node as unavailable.

**Cause.** `ConfirmGeneration.apply` lets a node role overwrite its recorded key within one generation, and `reissueCertificate`
trusts that record. Nothing compares a storage node's key with it on other calls.

**Possible fix.** Never replace a recorded key of a storage node, since names are no longer reused. Record the first one only after
the proof at the node's address, or in `add-node`.

**Test.** `TestStolenAuthorityCannotReplaceTheKeyOfAStorageNode`.
