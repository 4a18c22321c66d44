# `invite --all` keeps invitations that no longer work

**Found by** a tester of 0.8.0's development (a model).

**Symptom.** After one invitation was cancelled, a repeat with the same directory reported "kept 3", and that member's `join` was refused.

**Cause.** A file was kept if it had the current pool key, whatever the ledger said about its token.

**Fix.** The command sends the token digests of its files with `VerifyPool`, and replaces those that are replaced, cancelled, redeemed or
expired. A leader of 0.7.0 names none, so the files are kept as before.

**Test.** `TestInviteRevokedMembersReplacesOnlyInvalidFiles`.
