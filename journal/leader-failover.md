# Failing over in under a second without spurious elections

## Problem

The stall after losing the leader must stay under 2 s, and should stay under 1 s. In the prototypes,
etcd took 1.0 to 1.6 s and NATS 4.2 to 5.8 s. A short timeout alone is no answer: on a shared disk one
sync can outlast it.

## Choices

Followers suspect the leader after 440 ms. The library's randomized timer cannot be seeded, so the
core has its own, and the simulation runs that one. Each row removes one change. The stalls are the
median and the worst of 10 faults in `BenchmarkFailover`, one run each, on a machine with a load
average of 60 to 120, so small differences are noise.

| Change | Fault | Without | With |
|---|---|---|---|
| A closed stream from the leader starts a pre-vote at once | SIGKILL | 528 / 664 ms | 71 / 87 ms |
| | SIGKILL, 80 ms round trip | 934 / 993 ms | 486 / 602 ms |
| Followers campaign in a fixed order, 80 ms apart, instead of after a random 0 to 440 ms | SIGSTOP | 539 / 819 ms, one extra term | 483 / 490 ms |
| | SIGSTOP, 80 ms round trip | 932 / 995 ms | 851 / 950 ms |
| Another goroutine repeats heartbeats for up to 1 s while the Raft loop is blocked | Leader blocked for 800 ms, 10 times | 10 elections | 0 elections |
| A stopping leader transfers its leadership | SIGTERM, against SIGKILL | 71 / 87 ms | 24 / 28 ms |

The repeated heartbeats carry only a term, so they are as safe as delayed duplicates. Their cost is
that a leader with a dead disk is replaced after about 1.5 s instead of 0.5 s.

## Not built

- **Asynchronous storage writes** would also keep heartbeats going. But recovery polls and copies would
  then have to account for entries that are sent and not yet stored. The synchronous loop commits 473
  commands a second for one client and 9,474 for 256 (worst of three runs), against a need of 3,000,
  because everything queued during one sync shares the next.
- **Lease reads** save a round trip and trust clocks, which the faults include.

## Known limit

A leader that can send but not receive steps down only at its quorum check, after 0.6 to 1.2 s. In the
simulation another leads after 1.0 to 1.6 s (`TestLeaderThatCannotReceiveIsReplaced`).

## Figures that the manual gave for 0.4.0

`make benchmark-replication`, on a 32-core AMD EPYC virtual machine with one disk, saturated by other
work (load average 60 to 120). They were measured with release 0.1.0, before replicas compared state hashes.

Longest wait of a client that commits back to back, with five coordinator processes: median and
worst of 10 faults each. The 60 faults caused exactly 60 elections.

| The leader gets | No delay | 80 ms round trip between coordinators |
|---|---|---|
| SIGTERM | 24 / 28 ms | 362 / 398 ms |
| SIGKILL | 71 / 87 ms | 486 / 602 ms |
| SIGSTOP, which its peers cannot tell from a partition | 483 / 490 ms | 851 / 950 ms |

A leader whose disk stalls keeps its followers for one more second before that timeout starts, so
a full disk on the leader costs about 1.6 s.

| Measurement | Result |
|---|---|
| Synced 300-byte commands a second on five replicas, with 1, 16 and 256 clients (worst of 3 runs) | 473, 2,486 and 9,474 |
| Restart of two replicas with 4 GiB of state (16.8 million keys), until the next commit | 0.43 s |
| Copying that state to a new member | 39 MiB/s; the slowest commit meanwhile took 95 ms |
| Peak memory of both replicas together | 965 MiB |

## Release 0.7.0

The median and worst of 10 faults at `94380070`, on an idle machine. Three of the four stalls are longer than above. Replicas have since begun to compare state
hashes, and the ledger's pipeline has changed; we did not find which costs the time.

| Fault | No delay | 80 ms round trip |
|---|---|---|
| SIGKILL | 116 / 200 ms | 659 / 790 ms |
| SIGSTOP | 487 / 495 ms | 1,049 / 1,101 ms |

## Release 0.8.0: the cause was the callers' backoff

The election itself still takes about 50 ms. But since an acknowledgment needs the archives, a majority of the storage nodes must find the
new leader too. They, and the client, retried after 2, 4, ... 100 ms at a random coordinator, which could be the dead one. So the stall
was that of the second slowest of several backoffs. The state hashes and the pipeline, which we had suspected, cost nothing visible.

A coordinator that has just lost its leader now holds members' calls until it knows the next, for up to 300 ms
(`Replica.WaitForElection`). It then serves them, or refuses with the leader's address, while their backoff is still 4 ms. A shorter backoff
was not built: 2,000 sites would send it throughout an outage.

Median and worst of 10 faults in ms, alternating, on four cores of a loaded machine:

| Fault | Before | After |
|---|---|---|
| SIGKILL, three runs | 120 / 209; 111 / 218; 116 / 198 | 71 / 101; 64 / 82; 58 / 71 |
| SIGKILL, 80 ms round trip | 667 / 745 | 632 / 643 |
| SIGSTOP | 487 / 602 | 483 / 491 |
| SIGSTOP, 80 ms round trip | 1,027 / 1,081 | 1,062 / 1,095 |

With a round trip, the further time over release 0.1.0 is probably the archives' connection, poll and sync. That was not analyzed.
