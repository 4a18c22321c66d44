# A restore gives a removed storage node the new keys

**Found by** a tester of 0.8.0's development (a model).

**Symptom.** After the backup, a stolen node was removed, and the keys were rotated and retired. The restore made it a leaving member
again. It got a certificate of generation 2, the ticket key and the new pool's ledger.

**Cause.** A new pool revoked only the keys of members that join by invitation. `reissueCertificate` served every storage node of the ledger.

**Fix.** A new pool records, for each leaving storage node, the newest generation that the restored ledger knows. The node is not moved
beyond it. Leaving nodes have no vote after such a restore, so no acknowledgment waits for them. The limit was permanent at first, which
[locked out honest nodes](rotation-after-restore-locks-out-shards.md); the operator's next rotation now ends it.

**Rejected.** Refusing only retired certificates leaves the same leak during an unfinished rotation. Refusing every leaving node can
lock out a voter during an ordinary drain.

**Remains.** A removed node that answers at its own address during the restore looks like an old copy of an honest profile. It leaves
only if [the coordinator's profile records the removal](restore-readmits-an-answering-node.md).

**Test.** `TestSilentNodeGetsNoKeysOfARotationThatTheBackupLacks`.
