# An invitation from before a new pool ID reverts `pool_key`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** The operator ran `invite --new-key`, and a restore then changed the pool ID. The member set the new `pool_key`,
and redeemed the invitation in that directory. `join` succeeded and wrote the old `pool_key` without a warning, so
`pool show` failed verification. An invitation from after `resume` worked. Release 0.5.0 has the same bug.

**Cause.** For a renewal, `PrepareIdentity` kept only `proxy` and `cache` of the existing profile.

**Fix.** An invitation for the founding pool ID no longer replaces a valid `pool_key` for a later ID.

Pool IDs are random, so `join` cannot order two later ones. The reply to `Join` therefore names the current ID, and a profile
keeps its key for that ID. Always keeping the profile's key would stop a new invitation from correcting it.

**Cost.** An invitation for the founding ID no longer corrects a `pool_key` that was copied from another alliance.

**Tests.** `TestEarlierInvitationKeepsTheKeyOfANewPoolID`, `TestEarlierInvitationKeepsTheKeyOfAThirdPoolID` and
`TestRenewalCorrectsAnOutdatedOrDamagedPoolKey`.
