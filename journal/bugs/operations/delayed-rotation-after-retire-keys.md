# A delayed `rotate-keys` takes effect after a later `retire-keys`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A proxy delayed the `change-keys` request of `rotate-keys`, which was interrupted and reported
`outcome_unknown`. `retire-keys --force` then exited with 0, and printed generation 1 as the only trusted one. The delayed
request arrived, and started a rotation that nobody retired. A command must never take effect after a later one. With
`suspend` as the later command, the request had no effect.

**Cause.** `RetireKeys` returns without an ordered call if no rotation is in progress, so the order revision does not
advance.

**Fix.** Without a rotation, `retire-keys` [advances the order revision](local-refusal-keeps-order-revision.md), and then looks again.

**Test.** `TestRetireKeysWithoutARotationEndsADelayedRotation`.
