# An interrupted join with a new key cannot be repeated

**Found by** an independent tester (a model).

**Symptom.** `site join` with a `--new-key` invitation was killed just after it had saved its certificate. Each repeat failed
with "already redeemed with other keys", which suggests a theft. In one of five runs the new directory had no `profile.json`
yet, so the site needed another invitation.

**Cause.** `saveCertificates` deletes the pending key before `JoinAlliance` saves the profile. `PrepareIdentity` then creates
another key.

**Fix.** The join saves the digest of its new key in `key-*.digest`, named after the invitation. A repeat uses `key.pem` if it
has that digest, and so never a revoked key. Deleting the pending key later would only move the gap, since `site join` has more steps.

**Cost.** One small file in the profile for each such invitation.

**Tests.** `TestJoinWithANewKeyCanBeRepeated`, `TestJoinWithANewKeyResumesAfterEachWrite`. `TestNewKeyRevokesAStolenCopy`
expected the refusal of a repeat. It now requires that the repeat keeps the key, and that the stolen copy is refused.
