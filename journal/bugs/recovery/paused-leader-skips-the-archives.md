# After its own pause, a leader acknowledges without the archives

**Found by** an independent tester (a model), while testing the fix of [a cached checkpoint](new-leader-serves-a-cached-unarchived-checkpoint.md).

**Symptom.** Every storage node ran and kept its archive, with 50 ms of latency. All three coordinators were paused for 3.5 s. Right
afterwards, `alliance recall` exited with 0, and every coordinator then lost its disk. The restored pool lacked the recall in 5 of 6 runs,
and in 0 of 6 after a pause of 0.5 s. In the two failing runs that also called `get-latest`, the leader signed version 10, and the pool
resumed at version 8 under the same ID, which breaks P5.

**Cause.** `archiveSync` stopped waiting for a node [3 s after its last poll](acknowledged-before-archived.md) began. It counted the time in
which the leader did not run, and up to 2 s in which the leader held that poll.

**Fix.** The deadlines use a clock that the replica's ticks advance, by at most 0.2 s each. A node's timeout restarts when the leader
ends its long poll.

**Cost.** After a majority of the storage nodes freeze, the stall can end 5 s later, not 3 s.

**Tests.** `TestLeaderWaitsForTheArchivesAfterItsOwnPause`, `TestArchiveTimeoutRunsFromTheEndOfALongPoll`. Both cover `archiveSync` alone.
`TestLongPollExtendsTheArchiveDeadline` covers the call in `pollArchive`.
