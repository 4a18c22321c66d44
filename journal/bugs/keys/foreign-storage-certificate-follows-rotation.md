# A stolen authority's key for a storage node follows a rotation

**Found by** an independent tester (a model).

**Symptom.** After one rotation, a copy of a coordinator's secrets issued a certificate for `storage-1` with a new key, and called
`confirm-generation` once. The operator then removed that coordinator, rotated and retired. The foreign key got a certificate and the
ticket key of generation 3, and the real `storage-1` was refused. `alliance keys` listed the node as moved, and the call leaves
no audit event. Only `alliance status` showed the node as unavailable.

**Cause.** `ConfirmGeneration.apply` lets a node role overwrite its recorded key within one generation, and `reissueCertificate`
trusts that record. Nothing compares a storage node's key with it on other calls.

**Fix.** The leader accepts a storage node's confirmation only if the server at the node's address has the same key. A record
from before cluster version 4 lacks that proof, so the node's next certificate needs the proof instead. Forbidding every
replacement would lock out a node whose profile a repeated `add-node` created again, so a proven replacement is allowed, and is
an action in the audit trail.

A confirmation could likewise assign a key to an invited member whose [record was lost](old-renewal-blocks-rotation.md). It no
longer does. Coordinators are not affected: they issue their own certificates, and `reissue-certificate` refuses their role.

**Cost.** The leader connects once to each storage node in every rotation, not only the first.

**Tests.** `TestStolenAuthorityCannotReplaceTheKeyOfAStorageNode`, `TestStorageNodeConfirmsOnlyTheKeyAtItsAddress`,
`TestNewKeyAtAStorageAddressIsAuditedAndFollowsARotation`, `TestStorageKeyFromBeforeClusterVersion4MustBeProvenAgain`,
`TestConfirmationAssignsNoKeyToAnInvitedMember`.
