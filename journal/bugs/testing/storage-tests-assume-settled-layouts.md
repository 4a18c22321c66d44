# Two storage tests assumed that the layouts had settled

**Found by** running the tests on oversubscribed cores, with the process paused at random for up to 0.9 s (`SIGSTOP`). Load alone
showed neither failure.

**`TestPoolBackupAloneRestoresEveryFile`** failed in 2 of 176 paused runs: its second restore copied files. In the run that was
traced, they were readable but marked as abandoned. A node gives up a recalled batch whose loss is certain, and a restore writes
the shards without a ledger command, so a check from before the restore can commit after it. The nodes clear the mark by
themselves, and the test now waits for that. The first guess, the 0.5 s probe of a tile, timed out in no failing run that was traced,
but it can still cause such a copy.

**`TestMovedFilesShrinkOnceSpaceIsLow`** found 3 data shards where a move keeps 2. The likely cause is a hedged first write, whose degraded
layout a migration rewrites. It now waits for full redundancy first. `TestWideCodeSurvivesAMinorityAndNarrowsWithoutANode` had the same
assumption.

Afterwards, each passed 56 of 56 paused runs, which is too few to prove the absence of so rare a failure.

Two tests of upload hedges raced a TLS handshake against real timers. They never failed here, and now run on a simulated clock.

## Runs

All ran on five cores.

| Tests | Runs | Failed |
|---|---|---|
| All of `internal/storage` | 3 under load, 6 paused, 1 with `-race` | 1, described above |
| 23 new tests of `internal/storage` | 12 | 0 |
| 71 other packages of the servers, the client and the programs | 2 under load and 2 paused, each | Only two planted bugs, whose source lines had changed |
| New tests of `coordinator`, `restore`, `agent` and `rpc` | 12 each | 0 |
| `mux`; the uploads of `transfer` | 120; 160 | 0 |
| The newest tests of 30 packages | 8 paused, each | 0 |
| `test/e2e`; four Python modules | 1 each | 0 |

Each running cluster of a storage test takes about 350 MB of disk, so 80 at once filled it.
