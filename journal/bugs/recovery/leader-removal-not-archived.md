# A restore undoes the removal of the leader

**Found by** an independent tester (a model), in the fix of [coordinator-removal-not-archived](coordinator-removal-not-archived.md).

**Symptom.** Every storage node ran and kept its archive, with 0.15 s of latency. In an alliance without a release, `remove-node` of the
leader exited with 0, and every coordinator then lost its disk. After the restore, the removed one was a voter again in 2 of 2 runs.
A follower's removal survived in 2 of 2. With releases, the leader's removal was lost in one run at 0.7 s, and survived one at 0.4 s.

**Cause.** A leader that is asked to remove itself transfers its leadership, so its successor answers right after an election. It waited
only 1 s for the first poll of the archives, and not at all before the first release (`expectArchives`).

**Fix.** A new leader waits [the usual 3 s](acknowledged-before-archived.md). Before the first release, it waits if it has followed
another leader, or a storage node has just called it.

**Cost.** While a majority of the storage nodes is down, commands stall for 3 s after an election, not 1 s.

**Open.** `expectArchives` runs just after the replica reports its leadership, so a request could precede it. That was not reproduced.
An election before `resume` has [its own fix](election-before-resume-skips-the-archives.md).

**Test.** `TestLeaderRemovalWaitsForTheFirstPollOfTheArchives` asserts a lower bound on the wait. Its first form expected an error
with the storage node stopped, which no finite timeout gives. `TestFormerFollowerExpectsArchivesWithoutACall` and
`TestFirstLeaderExpectsArchivesOnlyAfterACall` cover each condition before the first release.
