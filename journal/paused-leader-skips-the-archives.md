# After its own pause, a leader acknowledges without the archives

**Found by** an independent tester (a model), while testing the fix of [a cached checkpoint](new-leader-serves-a-cached-unarchived-checkpoint.md).

**Symptom.** Every storage node ran and kept its archive, with 50 ms of latency. All three coordinators were paused for 3.5 s. Right
afterwards, `alliance recall` exited with 0, and every coordinator then lost its disk. The restored pool lacked the recall in 5 of 6 runs,
and in 0 of 6 after a pause of 0.5 s. In the two failing runs that also called `get-latest`, the leader signed version 10, and the pool
resumed at version 8 under the same ID, which breaks P5.

**Cause.** `archiveSync` stops waiting for a node [3 s after its last poll](acknowledged-before-archived.md), and counts the time in which
the leader itself did not run. After the pause, every deadline has passed, and `waitForArchive` returns nil until the next poll arrives.

**Open.** `TestLeaderWaitsForTheArchivesAfterItsOwnPause` is expected to fail. It covers `archiveSync` alone, so a fix that detects the
pause elsewhere needs another test.
