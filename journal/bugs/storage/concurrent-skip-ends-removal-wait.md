# A skip beside the last replacements ended a removal without the wait

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Three of five storage nodes lost their disks while a fourth was down, and the unreadable batches were recalled. The
removal of the fourth finished after 7 s and 13 s of its downtime, instead of 30 s (2 of 7 runs with over 100 other files). It left with
necessary shards of 12 and 11 of the 14 files. If it started before the removal, all were readable.

**Cause.** `skipFiles` omitted [the wait for a restart](restart-ends-removal-wait.md) while its catalog had other outdated files. If their
replacements were committed first, the skip finished the migration, and no node had waited. `finish-removal` does not check shards.

**Fix.** Every skip during a removal passes its own files to `confirmUnreadable`, so the order of the commits does not matter. Readable
files migrate during that wait.

**Cost.** If a silent leaving node's shard could complete a lost file, the skip itself waits for the 30 s, with the other lost files of its
command. They count as outdated meanwhile. Every skip during a removal reads its files' shards once more. Tests that need such a skip take
up to 30 s longer.

**Test.** `TestSkipThatBecomesFinalWaitsForARestartOfTheLeavingNode`. Its first version delayed a skip and required that the node stay
a member, which also rejects a correct skip after 30 s. It now requires that no skip is sent within 30 s of the stop, that the readable files
migrate without one, and that all files are readable after the node's restart and removal.
