# What an idle exchange costs

## Problem

Ten nodes and 60 sites used 1.8 cores without any work, in 36,000 context switches a second. Only a third of that was the
program. The rest was waking: the scheduler's threads, and the runtime's [monitor](streams.md#the-runtimes-monitor-thread).
A site had six loops of 100 to 500 ms, each with its own phase, and one ping a second to and from every storage node.

## Changes

- **Aligned ticks** (`base/tick`). Each periodic loop wakes at a multiple of its interval on the wall clock. The loops of a process then share
  one wake-up, a node reads many sites' pings in one, and the sites' directory polls share a read index.
- **A site compares metadata** (`base/filestamp`) before it reads its profile, certificate and artifact headers again. Notifications would miss
  changes on a network file system. The guard of stopped egress still reads the mode itself every 250 ms.
- **The panel timer** rests while no panel is open.
- **A site pings five storage nodes a second,** in turn, and the node answers. With more nodes, a stream is quiet between its turns.
  An assignment ends the quiet period, so a site with work is presumed offline after the same 3 s. Nodes watch each other, and
  any answer tells the site that one has failed or returned; it then pings them all. With up to five nodes, no stream is quiet.
- **The leader's handshake probe** asks one follower, and the others only after 200 ms.
