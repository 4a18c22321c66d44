# What an idle exchange costs

## Problem

Ten nodes and 60 sites used 1.8 cores without any work, in 36,000 context switches a second. Only a third of that was the
program. The rest was waking: the scheduler's threads, and the runtime's [monitor](streams.md#the-runtimes-monitor-thread).
A site had six loops of 100 to 500 ms, each with its own phase, and one ping a second to and from every storage node.

## Changes

- **Aligned ticks** (`base/tick`). Each periodic loop wakes at a multiple of its interval on the wall clock. The loops of a process then share
  one wake-up, a node reads many sites' pings in one, and the sites' directory polls share a read index.
- **A site compares metadata** (`base/filestamp`) before it reads its profile, certificate and artifact headers again. Notifications would miss
  changes on a network file system. The guard of stopped egress always reads the mode itself.
- **The agent polls once a second,** not four times, since commands tell it of a new mode through its control port. If they cannot, they still
  wait for its guard. The long polls of idle members end on the second too.
- **The panel timer** rests while no panel is open.
- **A site pings five storage nodes a second,** in turn, and the node answers. With more nodes, a stream is quiet between its turns.
  An assignment ends the quiet period, so a site with work is presumed offline after the same 3 s. Nodes watch each other, and
  any answer tells the site that one has failed or returned; it then pings them all. With up to five nodes, no stream is quiet.
- **The leader's handshake probe** asks one follower, and the others only after 200 ms.

## Results

Cores, from each thread's `schedstat`, over at least 8 s. One run each, on a machine whose load average was 50 to 95. The first row was
also being profiled, which added about a third in a later pair of runs.

| Build | Coordinators | Storage nodes | Sites | All | Context switches a second |
|---|---|---|---|---|---|
| Before | 0.49 | 0.53 | 0.77 | 1.78 | 35,600 |
| Streams, raw socket calls, aligned ticks | 0.17 | 0.14 | 0.14 | 0.45 | 9,900 |
| The agent once a second; aligned long polls; half the Raft stream's pings | 0.14 | 0.13 | 0.07 | 0.33 | 7,400 |
| The same with 63 storage nodes | 0.31 | 2.86 | 0.09 | 3.27 | 58,400 |
| The same without shard streams | 0.32 | 2.57 | 0.09 | 2.98 | 50,400 |

A sixth of the last row's storage time was garbage collection, for which the nodes now have a heap ballast. Its gain was not measured.

On a quiet 32-core machine, three runs in turn, with the load runner and its proxies included:

| Build | Idle cores | At 500 lab batches a minute: cores; p50 in ms |
|---|---|---|
| 0.6.0 | 0.77, 0.77, 0.79 | 1.50, 1.52, 1.47; 35.1, 35.3, 34.1 |
| `52807837` | 0.41, 0.43, 0.44 | 1.22, 1.19, 1.22; 40.4, 40.0, 41.7 |

**The target, a quarter of 0.6.0's cost, is missed:** that machine gives 55%. Wake-ups are cheaper there, so removing them gains less.
The higher median predates these changes: in another three pairs, `1f2c5042` had 41.0, 39.7 and 42.3 ms, and `00f47210` had 39.4, 43.8 and 41.6.

## Heartbeats that rest

Each storage node asked every other within a second: 4,000 calls a second with 63. Relaying a suspicion would be linear, but confirming it takes a second
timeout, and trusting it lets one broken link condemn a node. So a node relays only the *reason to look*, before its own timeout ends.

From ten nodes on, a round asks the next node of the ring and one more in turn. A heartbeat without an answer after one round, or any change of a node's own health,
makes it tell all others. Each of those then asks every node, at most once a second, which is the old rate. A shard request without an answer also causes a heartbeat.
Nothing rests during a migration, below cluster version 5, or at a node that another cannot reach.

63 storage nodes, 5 coordinators and 60 sites, without the runner, at a load average of 75 to 115. Detection is at six nodes, for two faults of each kind.

| Build | Idle cores: all; storage nodes | Heartbeats a node and second | A pause is detected after | A kill |
|---|---|---|---|---|
| `053f58e9` | 2.79; 2.23 | 62 | 1.2 to 2.7 s, median 1.4 | 0.15 to 0.95 s |
| First version | 1.58; 1.09 | 9.8 | 1.6 to 2.8 s | 0.3 to 0.5 s |
| The peak latency decays by time, and not with each of the rarer samples | 1.88; 1.34 | | 1.2 to 1.5 s | 0.4 to 0.7 s |
| With the changes below | 1.64; 1.19 | | 1.3 to 1.6 s, median 1.5 | 0.4 to 0.6 s |

The cost: a broken link between two idle nodes, which no request uses, shows in the status after up to 13 s.

## Fewer timers

- **Pebble's compaction scheduler** polled ten times a second for each index. A storage node's have a constant concurrency, and need no poll.
- **An idle coordinator** runs three ticks at one wake-up, and returns to single ticks after a period without a message, so no timeout changes.
  With aligned claims and long polls, the coordinators' context switches fell from 2,950 to 2,280 a second, and ten nodes and 60 sites from 0.39 and 0.41 cores to 0.37 and 0.36.
- **The runner overstated every idle figure.** Its sample across the end of the idle phase was divided by time, and so charged that phase for the load: 0.78 cores in a run whose inner samples gave 0.58.
  Samples now end on the phases' boundaries. That is no gain of the product.

The runner also reads less about processes that have not run. Before that, and with it included, ten nodes and 60 sites took 0.44, 0.48 and 0.46 cores at a load average of 75. **The target of 0.4 is not shown:**
no quiet machine has measured this build.

## What stands in the way

Half of a coordinator's profile and 43% of a storage node's is the scheduler, at about 100 µs for each wake-up in a virtual machine. One processor for each idle
process (`GOMAXPROCS=1`) gave 0.31 cores against 0.41; switching at run time was not built, since the first request would pay for it. The rest is failure detection: Raft's
heartbeats every 60 ms, a claim and a heartbeat from each storage node every 200 ms, and five pings a second from each site. The goal of 0.15 cores needs longer timeouts.
