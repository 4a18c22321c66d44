# A failure at the peak, with 1,600 sites

## Questions for separate machines

In `failure_at_scale`, the leader, three of nine storage nodes and 300 sites fail at 40,000 batches a minute, while 1,500 jobs start.
With 0.7.0, permits and first reads waited 12 s in a similar run. What do they wait for: the survivors' links, their processors, or a timeout?
And why does the wait outlast the failure? One machine cannot hold 1,600 sites, and its nodes share one disk and have no links.
Thirty machines are the fewest that give each node its own, and 100 sites to each of the others.

Only 40 machines show what limits `scale_1000` and `scale_2000` now, and whether a change helps there.

All runs together took 460 core-hours. In the intervals examined, other guests took under 10% of any storage machine's time. [The results](../docs/results/scaling.md) have the final figures.
Only one run made the final reads, so the others say nothing about the promises.

## Answers

**The failure was not the hard case; the return was.** With three nodes down, the survivors were 40% to 50% idle, and the p99 was 0.7 s. After 45 s, the 300
sites came back with 6,000 batches, and sent 30,000 upload heads within 1.25 s. Nodes served them in order of arrival, so every other site waited behind them.
No timeout or link caused the wait. The earlier 12 s did not appear: these machines were faster.

Wrong guesses: that the larger shards of degraded writes, or the returning nodes' repair, were the cause. Both only raised the shard writes from 45 to 80 ms. Neither was changed.

| Run, on seed 35 | Refused, of 58,639 publishes of the sites that did not fail | Their p99, s | View lag: p50; worst, s | Calibration, s | Poison accepted |
|---|---|---|---|---|---|
| 0.7.0 | 65 | 4.2 | 62; 112 | Not recorded | 11 |
| `d3cd12db`, the bug fixes alone, on the same machines | 185 | 5.0 | 52; 91 | 39 | **955** |
| `4ebdfa87` and [the screen's fix](bugs/screening/range-backdoor-passes.md), on other machines | 0 | 1.4 | 16; 29 | 2 | 0 |

The changes ran together there. Each moves another column: [late uploads](late-uploads.md) the first two, [copied votes](vote-replication.md) the lag, and
[bounded commands](bounded-commands.md) with [smaller directories](directory-herds.md) the calibration. Those entries have what each gained alone on one machine.

## Time tables

Seed 6113, the phase from 30 to 120 s, which has the failure and the return. Cells are p50, p90 and p99 in ms. The finish is when half, 90% and all of the machines had ended the step for the phase's last batch.

| Step | 0.7.0 | Slowest 1% | Finish | `08afb6f7` | Slowest 1% | Finish |
|---|---|---|---|---|---|---|
| Queue at the site | 0, 0, 0 | 277 | −20, 0, 144 | 0, 0, 0 | 216 | −19, 0, 187 |
| Dispatch | 32, 157, 882 | **2,834** | 34, 155, 175 | 32, 144, 306 | 320 | 56, 157, 225 |
| Permit | 0, 0, **5,280** | **3,939** | 54, 178, 178 | 0, 0, 771 | **732** | 61, 230, 230 |
| Upload | 23, 213, 364 | 220 | 60, 212, 212 | 12, 166, 276 | 193 | 64, 232, 232 |
| Shard writes | 69, 225, 463 | 232 | 142, 480, 480 | 60, 182, 490 | 274 | 127, 274, 274 |
| Registration | 40, 107, 294 | 84 | 181, 620, 620 | 38, 80, 214 | 195 | 188, 297, 297 |
| Panel | 110, 180, 513 | 129 | 420, 798, 798 | 110, 153, 364 | 163 | 353, 451, 451 |
| Verdict commit | 39, 93, 302 | 62 | 443, 847, 847 | 37, 76, 177 | 139 | 369, 478, 478 |
| Visibility | 20, 73, 287 | 81 | 705, 819, 854 | 22, 72, 224 | 77 | 355, 419, 499 |
| First read | 158, 593, 3,455 | | | 147, 404, 1,495 | | |

| Machine, % of time | User | Kernel, interrupts | Disk wait | Idle, waiting for the load | MB/s sent |
|---|---|---|---|---|---|
| Second leader: 0.7.0; now | 13; 15 | 12; 11 | 0; 0 | 74; 73 | 29; 30 |
| A surviving storage node | 33; 30 | 25; 22 | 1; 1 | 40; 46 | 217; 230 |
| The node that fits | 48; 54 | 25; 25 | 1; 0 | 26; 19 | 220; 218 |
| Sites and readers | 19; 15 | 18; 16 | 0; 0 | 63; 69 | 20; 21 |

The last were last because they waited for others: 96% of the slowest 1% before, and 83% now. They started in the seconds after the return.

**The limit.** A publish needs three round trips of 50 ms and two commits, or about 0.2 s, against a median of 0.33. The backlog is bound by the storage nodes, whose machines were
10% to 25% idle while they took 100,000 to 130,000 batches a minute. Beside 40,000 fresh ones, 6,000 batches then need 4 to 6 s. Nine tenths took 7.8 and 9.3 s.

## 2,000 sites at 150,000 a minute

Each build ran once, on its own 40 machines. The last row alternated with 0.7.0, which accepted 106,800 there.

| Build | Accepted a minute | What set the worst 20 s |
|---|---|---|
| `d3cd12db` | 137,800 | 125 repeated votes took the storage nodes' idle time, and the rate fell to 89,000. They now wait while uploads queue. |
| `1efa26ce` | About 139,000 | Two nodes down cost almost nothing: 139,000 to 149,000. Then the leader was 5% idle, with [snapshots that timed out](bugs/storage/snapshot-scans-sealed-records.md). |
| `08afb6f7` | 123,200 | The second leader was 7% to 18% idle throughout. Commits took 0.45 to 0.6 s, and the storage nodes were 32% to 53% idle. |

## What stands in the way

1. **The leader's processors,** for 150,000 a minute. In one profile, signatures took 18% of its time, the garbage collector 14%, and the applying goroutine 10%. In three runs, the second leader's machine
   was 19 to 27 points less idle than the first one's. It was also among the busier followers, so whether a failover adds work is not known. Its sending doubles in the last 20 s, probably for the archives' snapshots.
2. **The busiest returning site,** for a backlog of 10 s. Its last 160 batches share one link with its fresh ones.
3. **Readers yield to the backlog.** In the 5 s after the return, a first batch's p99 rose from 3.6 to 4.7 and 6.2 s. Late uploads probably fill the transfer window; that was not confirmed.
4. **The first 1.5 s after the return** accept only 10,000 to 26,000 a minute, while the sites reconnect.

## A zone's loss at 80 ms

`zone_loss` with 80 ms between the zones, 30 sites and 1,200 batches a minute had a p99 of 2.1 s on one machine. Without a fault a batch takes 0.65 to 0.85 s there, and the election stalls
commits for 1.2 s, so the batches in progress need 2 s. Afterwards, the mean dispatch rose by up to 0.1 s and the steps after the registration by 0.2 to 0.5 s. The probable cause is that a client tries
each silent node again after 5 s. That was not changed.

**Not run:** `power_at_peak`, a region's loss, and thirty storage nodes.
