# Credits from a queue-delay target

Supersedes the site's window and the node's window of uploads in [load control](load-control.md).

## Problem

In overload, admission held a batch for 2 ms and its registration for 800. On 40 machines, registrations and scores each
queued 5 s at the leader, and the accepted rate fell from 61,000 to 39,000 a minute ([time table](time-table.md)). A node's window
ended before the ledger, and each site kept a second of its throughput in progress, and at least 8 batches.

## Design

- **A node** holds an upload's credits from its last byte until its registration. That latency, minus its minimum of the last
  5 to 10 s, is the queue at the processors, the disks or the ledger. The limit moves it toward 100 ms. A slow sender holds no
  credit, and the site with the fewest goes first. Scores take none, so they wait behind at most that queue, and need no
  queue of their own.
- **A site** learns each upload's wait for credits from the acknowledgement, and sizes its window to keep that near 100 ms.
  Distance adds no wait: with acknowledgements of 2 s, the simulated window is 64, where it was 32. The excess is refused
  before it is sampled. An upload goes to the less loaded of its first two nodes.
- **An overload** is 2 s of waits at a node, without an outage in the last 5 s or a node that is down. Sites then queue for
  0.25 s in place of 3 s.
- A site of 0.6.0 keeps its own window, and its uploads wait for credits like any other.

## What failed

The ledger's median queue is from `TestNodesKeepASharedLedgerBusyWithAShortQueue`, which has 1.8 s without credits. A standing
queue enters the minimum, so the nodes drain it together every 5 s, by the wall clock.

| Attempt | Outcome |
|---|---|
| Halve the limit to drain, with a target of 75 ms | A queue of 222 ms |
| Cut it to a quarter on short paths | 194 ms. Uploads from before the cut raised the limit again before the queue was empty. |
| Freeze the limit during the drain | 130 ms. With that target, the real system left 2 to 6 of its usual 28.5 busy processors idle. |
| **Restore the limit after the drain, with a target of 100 ms** | 154 ms |
| Each site detects the overload from its own waits | The p99 of accepted batches was 2.2 s. A site near its fair share often sees no wait, and published requests that had queued for seconds. |
| A longer queue for 5 s after any stall | 1.2 s for ever. The longer queue makes the gaps that look like a stall. |
| Each upload to the best of all nodes | Two choices replaced it, so that the sites cannot all pick one node. The p99 of the wait for credits stayed at 0.9 s, so that was not its cause. |
| Among equals, the least recently served site first | A busy site's only upload can wait for a round of all sites. |
| Arrival order, deferred by 150 ms for each upload of the same site | Two busy sites' shares differed by over 5%. Ties now go by the later of arrival and the site's last grant, which only the simulations have measured. |

## Results

`sustained_labs` with 300 readers on 32 processors, seed 977: 9 s at 36,000 a minute, then 18 s at 80,000. Both builds have the
[wide code](wide-code.md), and the second had the deferred order. Cells list three runs in turn. The host took many processors
from the first pair. The disk's rate varied between 280 and 760 MB/s, mostly falling in the last 9 s.

| | Without credits | With credits |
|---|---|---|
| Accepted a minute at 36,000 | 4,980, 30,353, 35,213 | 16,820, 29,893, 32,047 |
| At 80,000, first 9 s | 11,607, 31,773, 26,467 | 19,173, 37,020, 41,100 |
| Last 9 s | 18,713, 24,187, 40,993 | 20,527, 26,160, 29,300 |
| Mean registration, verdict and visibility at 80,000, ms | 750 to 2,070 | 220 to 310 |
| p99 of the accepted at 80,000, ms | Not recorded | 1,216 to 1,885 |

An earlier build with both changes, against neither, accepted 30,300 to 36,400 of 45,000 (27,600 to 32,000), and 26,800 to 36,100 of
100,000 (18,400 to 30,500). Quiet sites' p99 at 45,000 was 0.7 to 0.8 s (3.2 to 4.8).

**What stands in the way of a p99 of 1 s.** The slowest 1% mostly waited 0.8 to 1.8 s at their site, which queues for 3 s until a
node has reported the overload, or 0.3 to 0.9 s for credits. Near the ceiling, the busiest site takes the whole backlog of a burst:
at 36,000, the two undisturbed runs refused 866 and 476, against 546 and 39.
The targets remain to be tuned on a machine with a steady disk.

## Failures

- **Two of five nodes killed.** Fair credits move the whole backlog to the busiest site, which refused 249 and 288 of 1,600
  publishes where the old window refused none. While a node is down, the target is now 400 ms and no overload is reported. The
  next run refused none, on a less busy machine.
- **Leases** end when the connection of a node's claim does, and not 0.8 s later. Their own gain was not measured.
- **Resuming from a stored summary** was not built. A summary has 28 kB, which adds 6.5% to every batch's shards on the
  resource that binds. By arithmetic, a node has 10 to 30 open panels at 50,000 a minute, and scoring their files costs under
  one processor second, once for each failure.
- **Repair** waits while uploads queue, unless the other nodes hold fewer than k + f shards of the file. Re-encoding waits too.
  Before, it yielded only to refusals, which had become rare. In the 8 s after two nodes returned, p50 and p99 were 318 and 977,
  233 and 401, and 183 and 579 ms, against 731 and 1,273 in one earlier run. That includes the gain of credits.
