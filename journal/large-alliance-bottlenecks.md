# What limits 600 sites once the links are ordered

Partly superseded: its site queue, by [load-control](load-control.md).

With [transfer priorities](transfer-priority.md), the lab p99 of `scale_600` was 0.5 s between events.
Yet 899 publishes took over 3 s and 96 were refused, nearly all at three moments: when the readers
started (10 s), when the killed coordinator rejoined (117 s), and when the paused sites resumed (220 s).
The leader kill itself cost 1.4 s, and the storage kill under 1 s.

## A returning coordinator deposed the leader

The leader sent 650 MB within 10 s, ten times its usual traffic, stopped answering, and lost an election.
While Raft probes a follower's log position, the library answers each heartbeat response with up to 1 MiB
of entries. Linearizable reads cause hundreds of heartbeats a second, and the follower answered its queued
ones at once. The leader now accepts one such response in 100 ms (`29eaa3e`). Dropping a message is always safe.

The lab p99 of that interval fell from 4.9 s to 0.43 s. A scripted test counts 1 probe where there were 100.

**Wrong guess.** An earlier run had a similar stall, and we [blamed stolen CPU time](storage-congestion.md).

## A resumed site refused its own new publishes

The busiest site found 5,600 requests in its listen queue. The first 256 filled its publish queue, so new
requests were refused or waited behind them.

| Option | Outcome |
|---|---|
| A longer queue | Not built. New requests would wait about a minute. |
| Newest first | Not built. All requests arrive at the same instant. |
| Requests carry their send time; those older than 1 s pass through four slots | 9 refusals in place of 96. Those nine were new requests that took over 1 s to arrive, probably because of the full listen queue. |
| The same at 4 s (`8e5440f`) | None, but 154 of the site's publishes took over 3 s. At 13,700 offered, 26 refusals. |
| **1 s, with extra room for requests younger than 4 s** (`9afb047`) | Kept |

The site also completes more of the backlog: about 1,000 of the paused sites' publishes, against 601.

## One goroutine applies every command

At 7,400 releases a minute it used about 60% of a core, and a third of that verified 16 signatures for each
release. Replicas now verify a command's signatures in parallel (`5cc4238`), and the leader remembers those
that it checked on arrival (`b3beebb`). Neither gain was measured by itself.

With 13,700 offered, the leader kill then caused 530 refusals and a stall of 6.1 s. The successor was a
machine that lost two of its eight cores to other guests. Its log shows that it repeatedly counted as
blocked, which takes a second in one call, and each time forgot the passing scores that it held. A replica now
returns to its messages and timers after 64 KiB of commands (`f23b23c`). The simulation interrupts
flushes at random in half of its schedules; 6,600 schedules passed.

Applying commands on a second goroutine would remove the coupling altogether. It was not built,
because recovery relies on one thread owning the log and the state.

## Result

At `9afb047` with 13,700 offered, nothing was refused, and the lab p99 after the leader kill was 1.5 s in
place of 10.7 s. Another machine took over in that run, so the gain is not that of the code alone.
[Scaling](../docs/results/scaling.md) has all figures. The nodes' logs of the three runs at 10,000 were copied too early to
show every kill. Their histories all have the same rise of latency at 90 s and 150 s, and fall of reads from 150 s.

What remains is the start of 2,990 readers, each of which makes TLS handshakes with the leader and downloads
the list of 600 members. A reader needs only the tables and the storage nodes.

600 sites were not tried on one machine: with scans they need up to 0.5 GB each.
