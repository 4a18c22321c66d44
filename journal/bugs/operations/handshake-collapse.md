# A starved server completed no call after a pause

**Found by** a load run of an earlier release, as a [slowdown](../../audit-trail.md). A model then showed that it is a hang.

**How it showed.** One coordinator had a quarter of a core, and 3,600 clients made 360 calls a second, all of which it served.
After a pause of 20 s it served none for the following minute, with the same CPU share. It recovered only with a whole core.

**Cause.** A call that times out closes its connection, and dials again. The kernel's queue then held more than 5 s of
handshakes. The server computed each one after its client had left, which kept the queue that long.

**Fix.** `Accept` discards a connection that its client has closed. No waiting client is refused. Only Linux reports that state.

| Calls a second, of 360 | In the last 30 s of the minute after the pause |
|---|---|
| Before the fix | 0 |
| **Discard closed connections** | 80 to 130 |
| Also discard those that have waited 2.5 s | 55 to 230; refuses clients that still wait |
| Discard closed ones, and yield the processor after each `Accept` | 230 to 270; would limit the connection rate of a busy node |

Each row is one run on a loaded machine. At a higher load, where the server fell behind even before the pause, the first two rows
gave 0 and 19 to 88. Such a server is still slow until it has more CPU time.

**Cost.** One `getsockopt` for each connection.

**Test.** `TestServerSkipsTheHandshakeOfAnAbandonedConnection`.
