# After a new pool ID and a retirement, `resume` uses a wrong pool key

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A pool got a new ID, its keys were rotated and retired, and it was restored again. `resume --checkpoint` refused
a reader's authentic checkpoint from before the rotation. A plain `resume` then printed, as the members' `pool_key`, a key
that no member had. With that key in their profiles, a reader could not load its state file, and `audit export` and `audit
verify` refused an authentic directory. Without `retire-keys`, all four commands passed.

**Cause.** `GetPoolKey` returns the key of the oldest trusted generation, and `PoolVerifier` takes a profile's key for that
of generation 1. The key history does not hold generation 1's key, so nothing verifies its signatures.

**Fix.** From cluster version 4, the `Resume` command records the key that it prints, and each later `resume` uses that one.
For an ID without a record, such as one that 0.5.0 changed, `resume` sends the `pool_key` of the operator's profile. The
coordinator uses it only if it names the current ID and generation 1 is retired, so it never becomes a trusted key there.

**Rejected.** Renaming the key in the coordinator's own profile. In an alliance founded before 0.6.0, each ID has another key,
derived from `exchange.key`, which the retirement deletes. An ID that follows a retirement would also get a key that signs
nothing, which `audit verify --pool-key` cannot use.

**Cost.** One ledger record, and an optional field in the command and in the request.

**Limit.** If neither the ledger nor the operator's profile has the key, `resume` behaves as before. No node holds that key
in an alliance founded before 0.6.0, so the operator must copy it from a member's profile.

**Test.** `TestResumeKeepsTheKeyOfANewPoolIDAfterARetirement`, `TestGetPoolKeyUsesAMembersKeyOnlyAfterARetirement`,
`TestResumeUsesTheOperatorsKeyForAPoolIDFromTheCatalogs` and `TestPoolIDAfterARetirementHasATrustedKey`.
`TestResumeWithAnOldProfilePrintsTheMembersPoolKey` shows the limit, and is expected to fail.
