# `abandon-lost-files` recalled batches whose shards a running node could not open

Found by a tester of the fixes for 0.8.0 (a model). 0.7.0 has it too.

**How it showed.** One of five storage nodes got `EACCES` for its segments, and three other disks were replaced. The status
advised `abandon-lost-files`, which recalled 21 of 21 batches. All were readable once the file modes were corrected.

**Cause.** Shard reads did not follow the [rule for disk errors](../../disk-errors.md). Any failed read marked the shard
corrupt, the node then denied it, and the verification took a denied shard for a lost one.

**Fix.** Only a wrong digest, a bad sector, a truncated segment or a missing file shows a loss. After another error, the node
tries to rebuild the shard but keeps listing it, and the verification counts the node as a holder that did not answer.
A shard in a bad sector is now read three times, which takes 100 ms longer.

**Failed attempt.** I first changed only the verification. The periodic check still listed the files, so
`abandon-lost-files` alternated between the two without end.

**Test.** `TestNoFileIsAbandonedWhileItsHolderCannotOpenItsSegments`.
