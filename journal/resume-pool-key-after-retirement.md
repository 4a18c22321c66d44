# After a new pool ID and a retirement, `resume` uses a wrong pool key

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A pool got a new ID, its keys were rotated and retired, and it was restored again. `resume --checkpoint` refused
a reader's authentic checkpoint from before the rotation. A plain `resume` then printed, as the members' `pool_key`, a key
that no member had. With that key in their profiles, a reader could not load its state file, and `audit export` and `audit
verify` refused an authentic directory. Without `retire-keys`, all four commands passed.

**Cause.** `GetPoolKey` returns the key of the oldest trusted generation, and `PoolVerifier` takes a profile's key for that
of generation 1. The key history does not hold generation 1's key, so nothing verifies its signatures.

**Fix.** Open.

**Test.** `TestCheckpointOfANewPoolIDStaysValidAfterARetirementAndARestore` is expected to fail.
