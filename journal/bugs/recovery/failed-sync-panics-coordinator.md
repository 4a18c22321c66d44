# A failed sync made a busy coordinator panic

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** One of four short failures of `fsync` ended the process, during the 200 ms before its restart in place.

**Cause.** Only the goroutine that saw the error waited for the restart. Pebble panics in the next commit that fills a block of the log.

**Fix.** The file system reports the failure, and never returns it to Pebble. A storage node, which exited after a failed sync of an
index, now restarts in place too. Both start again each second while their stores cannot be opened; see [the rule](../../disk-errors.md).

**Wrong guess.** The first test passed on the old code, because its one small commit filled no block.

**Test.** `TestCommitAfterAFailedSyncDoesNotPanic`.
