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

## What stands in the way

- **Five coordinators** tick 50 times a second and exchange heartbeats every 60 ms, which is their failure detection. Pebble adds an unaligned timer of 100 ms
  for each database, which only a function for tests disables.
- **Storage heartbeats grow with the square of the nodes,** because each node asks every other within a second: 4,000 calls a second
  with 63. Asking five a round and relaying suspicions would be linear, but would take a second timeout to confirm a paused node.
