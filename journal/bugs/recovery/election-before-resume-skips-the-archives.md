# A leader that is elected before `resume` skips the archives

**Found by** an independent tester of 0.6.0 (a model).

**How it showed.** 12 s after a restored exchange had all of its voters, its leader was killed or removed. `suspend` exited with 0, and
every coordinator then lost its disk. After the second restore the member was served, and the removed leader was a member again.
That happened in 4 of 4 runs with 0.4 s of latency toward the storage nodes, in 1 of 2 with 50 ms, and in 0 of 2 without latency.
If `resume` preceded the election, nothing was lost in 2 of 2 runs at 0.4 s.

**Cause.** `expectArchives` does nothing while the ledger is restoring, also after every archive holds the restored ledger.
[An earlier fix](leader-removal-not-archived.md) left this case open.

**Fix.** Only a leader that is still rolling forward skips the wait, because it refuses every poll.

**Cost.** While a majority of the storage nodes is down, commands stall for 3 s after an election before `resume` too.

**Test.** `TestLeaderElectedBeforeResumeWaitsForTheArchives`. To avoid timing a call, it reads `archiveSync.deadline`.
