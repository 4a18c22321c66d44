# No `--pool-key` verified an export directory after a rotation

Found by the independent check of 0.5.0 (a model), in the operator's tools.

**Symptom.** The current key failed on the first part, and the old key on the last. `--confirm-with` failed likewise.

**Cause.** Every earlier part needed the signature of a known key, and a verifier without a profile knows one key.

**Fix.** Such a verifier accepts an unknown key on a part that precedes the trail's last key change, and on an export that
`--confirm-with` authenticates. The later head's trail hash covers their events. Dropping the check for all earlier parts
would have let an edited signature pass in an alliance that never rotated.

**Tests.** `TestCurrentPoolKeyAloneVerifiesExportsFromBeforeARotation`, `TestPartAfterTheLastKeyChangeNeedsASignature`.
