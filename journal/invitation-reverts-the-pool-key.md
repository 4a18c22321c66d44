# An invitation from before a new pool ID reverts `pool_key`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The operator ran `invite --new-key`, and a restore then changed the pool ID. The member set the new `pool_key`,
and redeemed the invitation in that directory. `join` succeeded and wrote the old `pool_key` without a warning, so
`pool show` failed verification. An invitation from after `resume` worked. Release 0.5.0 has the same bug.

**Cause.** For a renewal, `PrepareIdentity` keeps only `proxy` and `cache` of the existing profile.

**Fix.** Open.

**Test.** `TestEarlierInvitationKeepsTheKeyOfANewPoolID` is expected to fail.
