# A vote on courses never got its 400,000 rows

**Found by** the independent check of 0.7.0 (a model), as a lead. A vote on 100,000 rows waits for 400,000 before it is repeated.

**Cause.** The fitter's history stopped at 16 batches, and reported no change after 200,000 rows, which is the limit of tables.

**Fix.** It uses the largest limit of any kind, and keeps 24 batches. The history has version 3, so a storage node rebuilds it once from the log.

**Test.** `TestCourseVoteGrowsToAllOfItsRows`.
