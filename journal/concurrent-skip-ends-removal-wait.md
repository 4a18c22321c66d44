# A skip beside the last replacements ends a removal without the wait

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Three of five storage nodes lost their disks while a fourth was down, and the unreadable batches were recalled. The
removal of the fourth finished after 7 s and 13 s of its downtime, instead of 30 s (2 of 7 runs with over 100 other files). It left with
necessary shards of 12 and 11 of the 14 files. If it started before the removal, all were readable.

**Cause.** This is the race that [the fix for restarts](restart-ends-removal-wait.md) names. `skipFiles` omits the wait while its catalog
has other outdated files. If their replacements are committed first, the skip finishes the migration, and no node has waited.

**Fix.** None yet.

**Test.** `TestSkipThatBecomesFinalWaitsForARestartOfTheLeavingNode` is expected to fail.
