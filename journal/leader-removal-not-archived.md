# A restore undoes the removal of the leader

**Found by** an independent tester (a model), in the fix of [coordinator-removal-not-archived](coordinator-removal-not-archived.md).

**Symptom.** Every storage node ran and kept its archive, with 0.15 s of latency. In an alliance without a release, `remove-node` of the
leader exited with 0, and every coordinator then lost its disk. After the restore, the removed one was a voter again in 2 of 2 runs.
A follower's removal survived in 2 of 2. With releases, the leader's removal was lost in one run at 0.7 s, and survived one at 0.4 s.

**Cause.** A leader that is asked to remove itself transfers its leadership, so its successor answers right after an election. It waits
[only 1 s](acknowledged-before-archived.md) for the first poll of the archives, and not at all before the first release (`expectArchives`).

**Open.** `TestLeaderRemovalWaitsForTheFirstPollOfTheArchives` is expected to fail. It withholds the poll by stopping the storage node,
so a fix with a longer timeout needs another test.
