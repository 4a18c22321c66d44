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
- **Scores, shards and Raft keep their own streams,** with the formats of 0.6.0. Each is read by the goroutine that uses it, and a
  shared reader would add a hand-off to each message. Downloads keep HTTP/1.1, whose socket the node's send window observes.

`rpc` keeps its name and the leader's discovery; see [the layers](transport-layers.md).

## The runtime's monitor thread

It was 30 to 38% of an idle process's samples, and 18% of a loaded site's. Each system call of package `syscall` wakes it, and it
then polls for as long as the process works. A non-blocking socket needs none of that, so `link` reads and writes with `RawSyscall`.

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
