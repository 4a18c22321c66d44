# `alliance status` said `ok reading` while no batch was readable

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** Two of five storage nodes were down, and two others restarted without their shards. None of 21 batches was readable,
but the status printed `ok reading`.

**Cause.** With at most f nodes down, the status assumed that an answering node lacks only the shards of writes that it missed. The
nodes forgot each unreadable file that a silent holder could complete.

**Fix.** A node keeps such a file among those that it checks every second, and reports their number as `unavailable_file_count`. Reading
fails if a node has one while a storage node is down. The repeated checks cost nothing unless files are unreadable.

**Rejected.** Failing on `missing_shard_count` alone would fail reading during every ordinary repair with f nodes down.

**Tests.** `TestFilesThatNeedAStoppedNodeAreCountedUntilItReturns`, `TestAssessment`.
