# A congested network looked like failed storage nodes

## Problem

On one machine, storage survived every fault workload. On 40 machines it never got through start-up.
600 sites uploaded their 15.7 MB calibration batches at once to 15 nodes that could each send about
350 MB/s. After four minutes, 96 of 540 were done, no release was pending, and each storage machine
used 10–12 GB. No node had failed, yet the logs said "4 of 15 storage nodes are writable".

The cause was a feedback loop:

1. Hundreds of concurrent shard transfers delayed heartbeats past their fixed 1 s timeout.
2. With nodes presumed down, k shrank from 7 toward 1, so a file cost up to 8 times its size in
   traffic, not 2.1.
3. A failed attempt kept sending its shards while the next attempt started.
4. Re-encoding of the degraded files, and validators who abandoned a download after one silent
   second, added more.

## Changes

| Change | Reason |
|---|---|
| At most 16 MiB of shards in transit to each node | Fewer flows, so heartbeats get through |
| Suspect a node after 8 times the median node's peak latency, and never while it acknowledges shards | A slow majority means congestion. A paused minority cannot move the median, so it is still noticed in 1 s. |
| Cancel the shards of a failed attempt | They can never be committed. |
| Re-encoding waits while uploads are refused | It only saves space. |
| A started download tolerates 4 s of silence; the hedge delay counts the whole file | Both kinds of retry multiplied traffic. |

With all five, two runs completed all 540 calibrations, in about 5 and 4 minutes. They were applied
together, because a run takes a quarter of an hour on 320 cores, so their separate gains are unknown.
One storage process still reached 4.8 GB during that burst.

One window for the whole node was considered and not built: a paused peer would hold it until its
writes timed out, and stall the writes to healthy peers.

## The 600-site runs

| Commit | Outcome |
|---|---|
| c68a4a0 | The collapse above. Stopped before the load. |
| With these changes | 6,986 a minute; 1,925 of 29,699 honest publishes refused. At 180 s the leader stopped answering and two elections followed; its machine recorded 430 s of stolen CPU time, which is the likely but unproven cause. The nodes were stopped by mistake before one runner had read everything back, so the checker reported 20 `unverified` findings, its limit, for that runner. |
| e2b2fc6 | 6,754 a minute; 1,849 refused and 5,900 failed reads. [Transfer priorities](transfer-priority.md) continues from here. |

## Wrong guess

Adapting k was expected to matter only when nodes fail. Its cost is highest exactly when the failure
detector is least reliable, and loopback, which never congests, cannot show that.
