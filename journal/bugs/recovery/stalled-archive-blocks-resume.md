# A stalled read of one archive blocks `resume`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** During a restore, one storage node was dead, and another's disk stalled when it opened its archive. `resume` named
neither, and failed after 30 s with an empty coordinator's advice to restore, even with `--allow-new-pool-id` (2 of 2 runs). Without
the stall, or before [the comparison of trails](empty-pool-log-admits-a-foreign-archive.md), it named the dead node, and the waiver worked.

**Cause.** `fetchArchiveOrigin` caches no failure, so each round of `rollForward` waits 10 s for `streamReadTimeout`.
`waitForRollForward` needs a whole round within the caller's `attemptTimeout` of 5 s.

**Fix.** [That comparison](empty-pool-log-admits-a-foreign-archive.md) was undone.

**Test.** `TestRestoreNamesADeadNodeWhileAnArchiveReadStalls`.
