# Stalls that earlier runs left unexplained

**Found by** test runs of 0.5.0 and earlier. Their logs were not kept, so each cause below is that of a reproduction.

## Nothing accepted during three link cuts

The independent checker's five cuts of 6 s were repeated, with a sixth period that cuts nothing. The nodes were built with `-race`,
and 16 sites published 500 batches a minute.

| The ten nodes had | Cuts without an acceptance | Periods without a cut and without an acceptance |
|---|---|---|
| The whole machine, at a load average of 40 to 80 | 0 of 50; each had at least 28 | 0 of 10 |
| Two shared cores | 10 of 10 | 2 of 2 |
| The whole machine again, with no restart | 0 of 20 | 0 of 4 |

Starvation gives the symptom with or without a cut. Acceptances resumed within 15 s of its end.

## A race run of `internal/storage` that was killed after 7 minutes

No hang appeared in two full runs on four processors. With four tests at a time, all 100 passed. With six, one test exceeded its
minute for a migration: `TestLostTilesAreReportedAndBlockNoRecallOrMigration`, which needs 1.6 cores under `-race`, and passed 2 runs
alone and 25 without `-race`. With 32 at a time, most tests failed after 30 s of timeouts in their set-up, and the run was stopped.

Two causes fit: that starvation, and `TestUploadsAndReadsWaitForAFullWindow`, whose set-up
[blocked without a timeout](../testing/load-tests-followed-constants.md) between `a59c179` and `bf8d379`.

## Slowdowns

| Observation | Can it be a hang? |
|---|---|
| TLS handshakes took a third of the leader's CPU time. | Yes; [fixed](handshake-collapse.md). |
| A leader can send but not receive. | No. In the simulation another leads after 1.0 to 1.6 s (`TestLeaderThatCannotReceiveIsReplaced`). |
| One run at 11 million releases had half the rate. | That run finished. It was not repeated. |
| Stalls of 2.3 and 2.6 s, a latency of 114 s, and a node with 6.5 GB | Each run finished, and the write path has since been replaced. They were not repeated. |
