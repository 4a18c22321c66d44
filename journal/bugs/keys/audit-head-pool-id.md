# An audit export verified under another pool ID

Found by the independent check of 0.5.0 (a model), in recovery.

**Symptom.** After a rotation and a restore under a new pool ID, an export of the old pool with a relabeled signature line
passed, as "Pool NEW signed this export".

**Cause.** One key signs under every pool ID, a note's signature does not cover the key's name, and the head lacked the ID.

**Fix.** The signed text gains the pool ID. It follows the earlier lines under the same format name, because earlier
verifiers ignore trailing text; a new format would have locked out auditors who have not upgraded. An earlier head is
bound to the trail's last change of ID or, without one, to the founding ID in the profile's key history.

**Open.** With `--pool-key` alone, a relabeled export of the founding pool by 0.5.0 still passes. No fix is possible:
neither the file nor the key records the founding ID, so the input equals an authentic export of a pool that was founded
under the new ID.

**Tests.** `TestExportDoesNotVerifyUnderAnotherPoolID`, and
`TestLegacyExportOfTheFoundingPoolDoesNotVerifyUnderAnotherPoolID`, whose last assertion is an expected failure.

**Later.** The refusal needs no record of the founding ID. Only a rotated key signs under several IDs, so with `--pool-key` alone, an
export that has a rotation and names no ID is now refused, and needs `--profile`. Exports without a rotation still verify.
