# No publish waits for one bad node

## Problem

At about peak load, slow and cut-off storage nodes raised the lab p99 from 0.08 to 2.4 s. Every wait ended
by a timeout, and timeouts must be long, because abandoning a transfer that was merely slow repeats its work:

| Wait | Ended by |
|---|---|
| A site at a silent node | 1 s, for each such node and again every 5 s |
| An upload whose body had begun | 10 s and 4 s for each MiB: 70 s for a raw scan batch |
| A write whose quorum needed a silent node | Its heartbeat, after about 1.2 s |
| A write whose quorum needed a slow node | Nothing |

A hedge keeps the first attempt alive, so it can fire ten times earlier than a timeout.

## Options

| Option | Outcome |
|---|---|
| Shorter timeouts | Not built. They caused the [collapse under congestion](storage-congestion.md). |
| Rank nodes by a latency average | Not built. Most sites publish too seldom to keep five averages current, and the first upload after a fault still waits. |
| Nodes send liveness responses during an upload | Not built. A node that the site reaches may be cut off from the others. |
| A delay from the mean and deviation, as in TCP | Not built. One election would stay in a quiet site's estimate for hours. |
| **A multiple of the median of the last 15, and demotion of the overtaken node** | Kept. A slow link or a general overload raises the median, so hedges need no budget. |
| Acknowledge with fewer shards, and complete them later | Breaks the durability promise. |
| **A second layout with a smaller k** | Kept. It reuses what handles dead nodes: the file is re-encoded later. |

The first wait of an upload, for `100 Continue`, is hedged after 100 ms, because the loser sends no body.
An attempt that has sent its body is awaited even if a hedge is refused, since it may still register.

## Results

`main_job_peak` at seed 5, with its times divided by 3.5, so that a larger share of the publishes meets
a fault. One run of each, on an otherwise idle 32-core AMD EPYC machine, at `f2079da` with and without the
hedges. Each run has 356 honest publishes, so a scan p99 is the maximum. None was refused, and the checker
found no violation. Times are in ms.

| Cores, readers | Hedges | Lab p50 | Lab p99 | Lab maximum | Scan p99 |
|---|---|---|---|---|---|
| 32, all | No | 121 | 2,868 | 3,121 | 3,448 |
| | Yes | 88 | **820** | 2,246 | 2,252 |
| 8, none | No | 103 | 2,127 | 2,601 | 3,191 |
| | Yes | 84 | **926** | 1,981 | 2,204 |
| 8, published view | No | 243 | 2,825 | 3,098 | 3,556 |
| | Yes | 241 | **2,224** | 2,648 | 1,954 |

Scans miss their 1.5 s. One takes 0.35 s without any fault, and one that is cut off in flight pays the
hedge delay and that time again. The site's and the node's hedges were not measured apart.

## Wrong guesses

We put compact scans in the labs' latency window, because their size is similar. A node works about five
times as long on them, so by our reading of these runs, sites hedged scans without cause. There is now a window for
each power of two of the size, and the factor is 3, not 4. The table precedes both changes.

We also left long polls unhedged, since silence is their normal state. Once readers took the latest version
from storage nodes, a follower waited 4 s at each of two nodes that were cut off, while acknowledgements took 0.4 s. The
median rule needs no exception: a busy pool's polls return at once, and an idle pool's never reach three times their
median. With 800 lab batches a minute from 20 sites and the storage faults of `main_job_peak`, the p99 fell from
7,719 to 384 ms and the maximum to 1,138 (seed 6, one run each, on a busy machine). With a batch every few seconds,
a follower can still wait 4 s for such a node.

## The delays of 0.4.0

| Wait | Delay | Hedge |
|---|---|---|
| A node to ask for an upload's body | 3 times the caller's median, and at least 100 ms | The next node. Only one receives the body. |
| An upload to make progress, or be acknowledged | The same, at least 300 ms and 100 ms for each MB | The next node. The ledger registers one file. |
| A read to start, except at a hospital's cache | The same, at least 250 ms | The next node |
| The last shards of a write's quorum | 4 times the majority's time, and at least 250 ms | A second layout with a smaller k |

A node that fails or is overtaken is tried last for 5 s.

## After an outage

A site that had been cut off for 40 s later waited a full second at a slow node, without a hedge. Its retries had each measured
the rest of the outage, and for a quiet site those samples were the median. The retry of a stalled attempt is no longer
sampled, which is Karn's rule for TCP.
