# Re-encoding never returned to the files that it had skipped

**Found by** an independent tester (a model), in the fix of `full-reserve-blocks-growth.md`.

**Symptom.** After a sixth node joined five full ones, they kept 101 to 107 MiB of shards where 79 were needed, until a restart.

**Cause.** While two nodes waited for garbage collection, the plan's k was 2. The cursor passed the files with that k as finished.

**Fix.** Each k has its own cursor. A cursor also passes a file only after a pass has seen its final layout, because the
ledger skips an outdated replacement without an error.

**Rejected.** Holding one cursor at the first file below the normal k. Every pass would scan the rest of the catalog for as
long as two nodes have no reserve.

**Cost.** One scan of the catalog for each k that occurs.

**Still open.** If two nodes stay under 64 MiB, one added node gives no larger k:
`TestOneAddedNodeFreesSpaceWhileTwoNodesHaveNoReserve`.

**Test.** `TestReencodingResumesOnceNodesRegainTheirReserve`.
