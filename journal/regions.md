# Zones, near nodes, and the loss of a zone

## Problem

Nothing knew which nodes fail together, and the hash sent two of three uploads and reads to another region. No workload
could show either: a `kill` resets connections, whereas a zone without power is silent.

All figures are from one machine: 14 cores with AVX2, four of them shared with other work. Delays come from the load
runner's proxies, which have no slow start and no loss.

## Zones

| Option | Outcome |
|---|---|
| A field of `protocol.Node` | Rejected. Nodes are compared by value in Raft's membership, restores and storage epochs, so naming a zone would be a membership change. |
| A map from name to zone in the directory | Chosen. One command, `set-zones`, serves old and new alliances. |
| Placing shards by zone | Not needed. A batch survives any minority, so it survives any zone that holds a minority. |
| The ledger refuses an unbalanced layout | Rejected. From one node in each zone, every addition gives a zone half, and `set-zone` must be able to record the truth. `init` and `add-node` check it, so two concurrent additions can pass; the status then says so. |

The status does not count nodes. It repeats its own assessment without the zone, so a node that is down, full or
incomplete elsewhere changes the answer.

## Near nodes

| Source of distance | Outcome |
|---|---|
| The member's own zone | Hospitals would have to be told one, and are in none. |
| The kernel's round trip, or the time to connect | Measures a proxy or a router. |
| Upload latency | Includes a busy node's hold. It only triggers a probe. |
| Pinging every node | 1,500 jobs that start together would each connect to all nodes. |
| The TLS handshake | Chosen. It is one round trip to the node, and costs nothing. Only far and unknown nodes are probed, and only once some node is over 20 ms away. |

Near nodes are those within 20 ms, or a quarter, of the nearest. All members of a region find the same set, and the
hash chooses within it, so repeats meet, and each region assembles and caches a file once. A node gets at most three
times an equal share of a member's keys: a zone with 2 of 24 nodes serves a quarter of its sites' keys. The third
candidate is always far, so a busy or failed zone is left after two attempts.

Three alternating runs each: 9 storage nodes in three zones 80 ms apart, 18 sites, 900 batches a minute, and 12 readers
capped at 40 Mbit/s. Figures cover seconds 10 to 22, and predate the commit in one round trip.

| | Hash alone | Near first |
|---|---|---|
| Acknowledgement, p50 ms | 641, 543, 620 | 491, 485, 506 |
| Publish to readable, p50 ms | 1,391, 1,181, 1,213 | 1,081, 959, 1,127 |
| The same, p99 ms (the three sites on 20 Mbit/s) | 2,267, 2,242, 2,231 | 2,020, 1,950, 2,144 |
| A reader's first batch, p99 ms | 667, 874, 1,021 | 531, 399, 358 |
| Reads, Mbit/s of 480 | 420, 423, 422 | 454, 453, 447 |

Two first versions were wrong:

- One handshake that was 60 ms slower made a node far. Under the race detector on a busy machine, that broke the hash's
  order. A second sample, 2 s later, must now agree. A new member thus needs half a second for each far node.
- The least sample was kept for 30 minutes, so a delay that began under open connections went unnoticed. Two slow first
  answers now trigger a probe. A route that becomes shorter can still take 30 minutes to notice.

## Losing a zone

`workloads/zone_loss.json` cuts the power of 8 of 24 storage nodes, the leader's zone of coordinators, and 12 of 60
sites. With the same proxies and no fault, this cluster accepted at most 7,900 batches a minute, so the workload offers 4,800.

| Run | Refused | p50 ms | p99 ms | Max ms | Longest stall ms | Violations |
|---|---|---|---|---|---|---|
| Target | 0 | | 2,000 | | 3,000 | 0 |
| `zone_loss`, three runs | 0 | 294, 260, 311 | 806, 917, 935 | 2,823, 4,028, 2,569 | 1,041, 1,672, 1,074 | 0 |
| The same with 80 ms between the zones, one run | 0 | 1,426 | **3,246** | 5,835 | 1,355 | 0 |
| `regions` (80 ms, 9 nodes, 1,200 a minute, a whole zone's sites), labs, one run | 0 | 737 | 1,772 | 2,706 | 1,107 | 0 |

The ceiling comes from one run with phases of 7 s, and was not measured with delays. The slowest 1% of the run with 24
nodes and 80 ms spent their time in dispatch (6 of 15), panels (4) and visibility (3), all during the fault; the cause is not
analyzed. Its runner also ran out of its 20,000 descriptors for 3 s of the final reads, when all storage nodes restart.
In `regions`, the six sites on 20 Mbit/s and a further 80 ms had at most 2,078 ms for 56 lab batches, and 2,669 ms for 10 of scans.

At first the stalls were 2.7 to 4.3 s, although the election takes under a second. Two causes were in `rpc.leaderTracker`.
An acknowledgement needs most storage nodes, so after the loss of a third, a few late ones stop everything.

| Cause | Evidence | Fix |
|---|---|---|
| A client watched one follower for news of an election. One time in four it was the leader's neighbor, and the poll timed out after 2.5 s. | Found in the code. Its own gain was not measured. | A client with several calls in flight watches as many followers as can fail together. An idle site still has one poll. |
| A new leader refuses calls until it has applied its log. The nearest nodes met that, guessed another coordinator, and waited at a silent one until their poll ended. | At 80 ms, with the first fix: a stall of 3.0 s, against 1.2 s in a run whose guesses hit a live one | A guess restarts the poll. |

In the three runs of `zone_loss`, the longest stall now follows the zone's return, when its 22 processes start on the same cores.
