# Quotas for members

## Problem

A member could open 32,768 calls, and every limit applied only after a call held memory or a position in a shared queue.
Four bugs followed from that: [unread responses](bugs/storage/unread-responses-exhaust-memory.md),
[stalled downloads](bugs/storage/stalled-downloads-block-readers.md),
[queued downloads](bugs/storage/queued-downloads-stall-publishing.md) and
[unchecked uploads](bugs/storage/unchecked-uploads-stall-publishing.md).

## Decision

Package `quota` holds one rule for calls, responses, downloads and a cache's forwarded calls, and `filecache.pinBudget` repeats it
for files, which several members can share. [The reference](../docs/reference/exchange.md#shared-budgets) has the numbers.

Only the first charge refuses, before a call has a goroutine. Later stages wait in a queue of the member, whose length that charge
bounds, and only then enter a queue that members share.

## Options

| Option | Result |
|---|---|
| A few hundred calls for each member | Not built. 300 jobs on one profile queue up to 9,600 downloads, and a refused reader gives up after 30 s. |
| A member may hold as much as is still free, as uploads do | Built first, on the wrong guess that six members leave a seventh. That holds only while they keep releasing. Filled in turn they leave 1/64, and the test refused 48 of 300 honest calls. |
| The same, and at least an equal share of half the budget | Chosen. The total grows with the logarithm of the number of greedy members. |
| An equal share among all callers, as before | Every site polls, so a profile with 300 jobs would get 1/60 or less. Only accounts above the minimum count now. |
| Aborting the downloads of the member that pins the most | Not built. It needs no memory beyond the capacity, but ends honest slow downloads, and frees no load in progress. |
| Refusing every response that does not fit | 300 jobs on a slow link would be refused. A query holds its slot until its response fits. A long poll cannot hold a slot, and is refused. |
| One account for callers without a certificate | Anyone could then refuse every join and key exchange. The connection table evicts their oldest connection instead. |

## Six members at once

Five readers and a site each sent 8,000 calls of nine endpoints to every storage node, and of four to the leader, disconnected after 2 s,
and repeated. Three coordinators, three storage nodes, nine sites and the floods shared four processors of a busy machine. A publish took
0.05 s without the flood. Every pull finished, and no node exceeded 1.3 GiB.

| Design | Median publish | Slowest |
|---|---|---|
| Budgets alone, four runs | 1.7 to 4.2 s | 6.0 s |
| An abandoned call counts for 10 s more, three runs | 0.08 to 0.15 s | 6.9 s |
| The same, and members with a backlog of queries share half of the processors, one run | 0.25 s | 2.7 s |

The budgets bounded the calls in progress, but not how often they were replaced. The third design was dropped: one run showed a shorter
tail, but queries that wait for a future version would hold the shared slots against an honest profile. A cache delays the cancellation
of a forwarded call, because a node would otherwise count one reader's abandoned calls against the whole hospital.

## Cost

`cirrus-bench run` with 16 sites at 1,500 batches a minute and 34 readers, on the same four processors, two runs each: 0.7.0 took 82 and 84 ms
of processor time for each batch, with a p99 of 388 and 392 ms. This design took 82 and 88 ms, with a p99 of 440 and 369 ms. 300 clients of one
profile, with 13 concurrent calls each, met no refusal at a storage node or a cache.

## What remains

- An idle HTTP/1.1 connection, or an incomplete head, is bounded only by the 49,152 connections of a process. net/http has no hook
  before the head, and a caller without a certificate can do the same.
- The processor time of calls that a member completes is bounded by concurrency, and not by rate. Each burst of six members still delays
  some publishes by seconds on that machine.
- In an overload, one scan of the waiting uploads runs every 25 ms. There are at most 64 for each site.
