# An interrupted join with a new key cannot be repeated

**Found by** an independent tester (a model).

**Symptom.** `site join` with a `--new-key` invitation was killed just after it had saved its certificate. Each repeat failed
with "already redeemed with other keys", which suggests a theft. In one of five runs the new directory had no `profile.json`
yet, so the site needed another invitation.

**Cause.** `saveCertificates` deletes the pending key before `JoinAlliance` saves the profile. `PrepareIdentity` then creates
another key.

**Still open.** The repeat could use `key.pem` if that redeemed this invitation.

**Test.** `TestJoinWithANewKeyCanBeRepeated` is expected to fail.
