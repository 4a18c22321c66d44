# Streams in place of HTTP/1.1 calls

## Problem

In 0.6.0 a lab batch took 777 system calls and 345 context switches. Each concurrent call needed its own connection, and cost
six goroutine hand-offs. A refused upload or a canceled call closed its connection, so an overload added handshakes.

## Design

Package `mux` frames requests and responses on one TLS connection, which both ends choose by ALPN. A 0.6.0 peer chooses
nothing, and gets HTTP/1.1. `mux` is an `http.RoundTripper` and feeds an `http.Handler`, so authorization, limits and every handler are
written once. Package `link` has what lies below: dialing, proxies, write coalescing and the table of accepted connections.

- **No timer, no writer goroutine.** A sender writes its own frame. Frames that arrive during a write leave together after it.
- **Credit** moves each body. An untrusted caller may send 16 kB before the handler reads, and then four times what it has asked for.
  The first credit of an upload replaces status 100.
- **Lanes.** TCP delivers nothing before earlier bytes, and a proxy's buffer cannot be reordered. So uploads and calls above 128 kB use
  other connections, at most 8 to a server. A path whose last response was large moves there too; its first one is held to a window of 128 kB.
- **A silent connection** is given up by the first caller that abandons a call after 250 ms without any frame. HTTP/1.1 did that
  implicitly. Without it, a retry after a partition would wait for TCP's backoff.
- **Shards** are PUTs on a third lane. That costs 0.3 ms a batch more than their own stream did (`BenchmarkStoreFile`: 4.0, 4.1, 3.8
  against 3.8, 3.6, 3.7), for two copies. It removes a second sender, and pings and a handshake each minute between every pair of nodes.
- **Scores and Raft keep their own streams,** with the framing of 0.6.0. Each is read by the goroutine that uses it, and a
  shared reader would add a hand-off to each message. Downloads keep HTTP/1.1, whose socket the node's send window observes.

`rpc` keeps its name and the leader's discovery; see [the layers](transport-layers.md).

## The runtime's monitor thread

It was 30 to 38% of an idle process's samples, and 18% of a loaded site's. Each system call of package `syscall` wakes it, and it
then polls for as long as the process works. A non-blocking socket needs none of that, so `link` reads and writes with `RawSyscall`.
Doing that for a site's control port too took the monitor from 1.15 to 0.31 ms a batch, and the sites' context switches from 111 to 55
(two runs each at 9,000 a minute, on an overloaded machine). Work that takes every processor now wakes the monitor itself.

## Each change by itself

32 AMD EPYC processors, 5 + 5 nodes, 60 sites, `sustained_labs` on seed 5 at 24,000 a minute for 10 s, no readers. Three runs
in turn; each row includes those above it. The first runs, and the third of the last two rows, lost time to the host's other guests.

| Change | CPU ms a batch | Of that: sites; coordinators, median | p50, ms | p99, ms |
|---|---|---|---|---|
| None | 53.2, 47.3, 45.4 | 16.6; 8.1 | 211, 130, 119 | 1,962, 235, 178 |
| `mux` | 47.2, 44.2, 45.2 | 15.8; 7.8 | 152, 113, 116 | 279, 179, 189 |
| Raw socket calls | 45.4, 42.7, 45.4 | 15.5; 7.5 | 137, 109, 128 | 302, 160, 221 |
| [Aligned ticks](idle-cost.md), Raft without a pipe | 43.0, 42.8, 43.7 | 14.1; 7.3 | 119, 108, 124 | 243, 177, 237 |

**Wrong guess: that messaging was 12 ms of the batch.** The prototype that reached 26.5 ms had no ledger, catalogs or archives. At this rate
the ticks already share each call among several batches, and all three changes together save about 4 ms.

## A slow link

Ten sites on 20 Mbit/s and 80 ms, one run each. The panel step, which is one round trip, took 88 ms at p50 and 103 at p99 on idle links.
With uploads filling 89% of each link, it took 188 and 600 ms, while an upload took 1,069 and 3,310. No score waits behind an upload in
a connection, but it does in the link's queue, where each concurrent upload has a segment. Only fewer concurrent bodies would shorten that.

## Bounds on connections

A site could open eight connections for uploads to each storage node, and a download and each of its hedges took one more. Now a member divides 40 among the nodes that it
uploads to, at least one each, and has at most 64 for downloads, of which hedges and a validator's files get half. A cache has 1,024. With its score streams, a site thus needs about two for each node.

With 24 storage nodes, 60 sites on 200 Mbit/s and 8,000 batches a minute, the busiest site's peak fell from 158 descriptors to 127, and the runner's stayed at 7,300: the median site already had only about two for each node.
The second run refused 69 of 2,667 batches and the first none, on 14 nearly full cores and with other changes between them. One pair at 5,000 a minute differed only in the bound on uploads, with every link proxied and 100 readers of the published view.
Neither refused a batch. The busiest site had 108 descriptors and then 87, the runner 13,400 both times, and p50 and p99 went from 846 and 1,341 ms to 793 and 1,867.
Such a reader keeps a connection to each of up to 32 nodes, and a proxy takes two descriptors for it, so 300 of them would still exceed a limit of 20,000.

Closing the least recently used connection was not built. Uploads and reads are spread by a hash, so with more nodes than connections a fixed share of them would pay for a handshake.

## What stands in the way

After these changes the profile is flat. These are shares of the storage nodes' 27 ms at 12,000 a minute, on an overloaded machine, before the
shards moved:

| Work | Share | Why it stays |
|---|---|---|
| Inspection | 37% | Not messaging |
| Shards: TLS and TCP | 8% | Follows the bytes, so only a wider code lowers it |
| Scheduler and monitor | 8% | A wake-up costs tens of microseconds in a virtual machine, and the runtime wakes a second thread for each |
| Archive, catalog, checkpoints, fit plans | 9% | Paid for each block, so it falls with the rate |
| Shard writes and index | 6% | Already direct, with one sync in 10 ms |
| SHA-256 | 4% | The upload and the file are different bytes, and each is hashed once |
| Compression | 4% | |
| Assignments, scores and their signatures | 5% | Six of each |

A later profile, at 14,000 a minute and 43 ms a batch, has reads and writes of connections at 13% of the storage nodes' time and 10% of the sites', and the scheduler at 4% and 6%.
The kernel and AES are two thirds of the former. Reading a body straight into its handler's buffer would save 0.2 ms a batch, and sending it without a frame's copy about as much. Neither was built.

Not built: HTTP/2, which has a writer goroutine and so more hand-offs; one connection for bulk and control, which needs an estimate of
the link's bandwidth to bound the delay; and a longer timer slack for the monitor alone, which needs a privilege.
