# Three load-control mechanisms

Supersedes the site's and the node's parts of [admission](overload-admission.md), and the declining and
processor rules of [transfer priority](transfer-priority.md).

## Problem

Load control was ten mechanisms with 51 constants, coupled across packages, and seven edits that disabled
them passed the tests. Two existed because of the load generator. With validators away, the site's
adaptive limit also turned the leader's short refusals into refusals of the busiest honest site.

| Mechanism | Now | Why |
|---|---|---|
| Site: memory bound | Kept | |
| Site: backlog slots after a pause | Deleted | Only the load generator sends thousands of requests to a stopped process. |
| Site: adaptive limit | Deleted | It reduced refusals by nodes, each of which cost a TLS handshake. Nodes now queue. |
| Node: dynamic memory thresholds | Kept, in decoded bytes | A compact scan batch takes seven times its body. |
| Node: processing limit by each site's recent rate | Merged into the window | The window already serves the member with the least in progress first. |
| Node: window of unacknowledged transfers | Kept | It has evidence from 40 machines. |
| Node: hold reads while `/proc/loadavg` is high | Deleted | It compared the host's threads with the process's processors, which is wrong in a container. |
| Node: decline to less busy peers; defer calibrations | Deleted | A waiting client [hedges](hedged-transfers.md) to the next node, which needs no load reports. |

The leader's backlog limit is the third. An upload enters the window only with its last byte, so a
slow link holds memory but no turn. In the simulated node at twice its ceiling, two busy sites get
equal shares within 5%, and quiet sites are never refused and wait at most six service times.
The site's bound is tested through its publisher, and the node's two limits through a running node.

## Readers of the published view

The [same runs](hedged-transfers.md#results), with 100 such readers:

| | Reads, Gbit/s | Lab p50, ms | Lab p99, ms |
|---|---|---|---|
| 8 cores, no readers | | 84 | 926 |
| 8 cores, those readers | 5.5 | 241 | 2,224 |
| 32 cores, those and 260 readers of the consensus view | 10.4 | 88 | 820 |

With processors to spare, readers cost nothing. On 8 cores they still more than double the p99, where
0.3.0 was reported at 16 s. There the readers, the proxy that carries all traffic and the 70 servers share
the processors, and on loopback a response is acknowledged at once, so no window limits the read rate. Only a
rate limit would, and that is the rule that we deleted.

Not measured: hedged reads in place of declining on separate machines, where declining and a common routing
key together had raised reads by over half.

## The window of 0.4.0

The window holds 16 downloads, and 128 after two seconds without an upload or a validator. A lab upload
counts as two, from its last byte until its shards are durable. Within a class, the member with the least
in progress goes first.

| Class | Starts |
|---|---|
| Validators' downloads | At once |
| Uploads | While uploads count for less than 64 |
| Readers | When the window has room |
| Repair and re-encoding | When the window has room and no reader waits |

Each class may always have one transfer. A response counts until the receiver has acknowledged it, or has
stalled for 1 s. Over a round trip above 10 ms a download counts proportionally less, so 64 fit at 40 ms.
A waiting reader gets an interim response every 250 ms, so it slows down but does not fail.
Acknowledgements and round trips are known only on Linux.

## The delay bounds of 0.5.0

Deleting the site's adaptive limit and the leader's capacity controller was a mistake, and their tests should not have gone
with them. Memory bounds no delay: a busy site's request could wait two minutes, and with validators on shared processors a
quiet site's median verdict took 3.5 s. Both bounds are back, inside the mechanisms that remained.

The difficulty is the same in both places. An outage must queue and an overload must refuse, and both show a long delay. They
differ in whether answers keep coming.

### The site

| Option | Outcome |
|---|---|
| Lower the limit at each refusal, as 0.3.0 did | Not built. Nodes now queue, so there are no refusals to count. |
| Nodes refuse a site whose uploads wait | Not built. Each refusal closes a connection, and wastes a sampled batch. |
| Start nothing while an upload waits out a refusal | Not built. One busy node would idle the site. |
| **As many in progress as were acknowledged in the last second, and at least 8** | Kept. By Little's law the delay is then a second, and below that the window doubles with each round trip. |

Waiting requests start newest first, and the oldest is refused. That replaces 0.3.0's timestamps and backlog slots: a paused
agent reads its old requests before a new one, which therefore overtakes them. Waiting counts only while the exchange answers.

Wrong guess: that timeouts alone reveal an overload. At 150 requests a second the queue overflowed before any had waited 3 s, so
the median refusal took 1.9 s. An overflow now starts the short timeout too, unless it follows an outage.

### The leader

From `BenchmarkSimulatedLoad`, at twice the validators' capacity, three or four seeds. The tests require over 2,070 verdicts a
minute on separate processors, and on shared ones over 7,200 with a quiet median under 1 s.

| Limit in an overload | Separate: verdicts, quiet refusals | Shared: verdicts, quiet refusals | Shared: quiet p50, ms |
|---|---|---|---|
| 2,048, as in 0.4.0 | 2,180, 0 | 7,174 | 3,500 |
| 64, with a reserve of 1 for every site | 1,822, 85 | 7,535, 291 | 507 |
| 160, the same | 2,107, 14 | 7,524, 167 | 1,192 |
| 96; only sites with more requests than the mean lose their reserve | 1,972, 0 | 7,573, 6 | 756 |
| 160, the same | 2,105, 0 | 7,558, 7 | 1,240 |
| **The verdicts of 15 times the shortest latency, or of 0.5 s; at least 96** | 2,157, 0.25 | 7,564, 5 | 810 |

No constant serves both: random panels need a deep queue to keep slow validators busy. A factor of 10 gave 2,052 in the test.
Steering by the mean latency of verdicts failed too, because the releases that wait longest get none and so are not counted.

Left: on separate processors, the busiest site's admitted releases wait up to a minute, since each pending one defers the next
by 4 s. Capping that at 16 s gave a p99 of 23 s, but raised the median of all sites from 1.6 to 8.3 s and refused quiet ones.

### The node

For 1,000 sites the window of uploads grew from 32 to 48 lab batches, and the site's overload test then failed: a quiet site waited
530 ms against its bound of 500. A site's second and later uploads are now limited to 32, and first uploads may use all 48. The
effect of that on 40 machines was not measured.

## Outages and slow acknowledgements in 0.7.0

**An outage looked like an overload.** Without a leader for 30 s, three quarters of the publishes of seven sites, at one a second,
were refused as the site's own overload. A site abandons a silent upload after a second and tries another node. net/http notices a
closed connection only once the handler has read the body, so each abandoned handler kept its memory and called the coordinators for 30 s.
The node filled up and answered `overloaded`, which the site took for a working exchange.

| Option | Outcome |
|---|---|
| Refuse at once while the node knows no leader | Not built. A refusal before the body closes the connection, so each retry costs a handshake, and a short election would refuse too. |
| **End the handler when the kernel reports the connection closed** | Kept. If the node still fills up without a leader, it answers `unavailable` with a retry time. |
| **Four retries at a time for each process, while no leader is known** | Kept. The others wait without a connection, and follow within 100 ms of the first success. |

The two were measured only together, in one run: no publish was refused, a coordinator had 120 descriptors (before: 1,300), and a
storage node 140 (770).

**Slow acknowledgements kept the window at 8,** because it counted one second of acknowledgements, and with a latency above that it
could never grow.

| Option | Outcome |
|---|---|
| A least window of 32 | Failed earlier: a new request waits 330 ms after a pause. |
| Widen to 32 whenever a publish takes over a second | Not built. It quadruples the connections of an outage, and the latency of a site whose link is the limit. |
| Add the least recent latency to the second, as BBR does | Not built. On a saturated link every sample includes the queue, so the window creeps up as old samples expire. |
| **Add the latency of the last publish that started among at most 8, up to a window of 32** | Kept. In simulation, the window is 32 at a latency of 2 s, 13 on a link that takes 0.3 s for a batch, and 8 at a silent node. |
