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

## What remains

- An idle HTTP/1.1 connection, or an incomplete head, is bounded only by the 49,152 connections of a process. net/http has no hook
  before the head, and a caller without a certificate can do the same.
- Processor time is bounded by concurrency, and not by rate.
- In an overload, one scan of the waiting uploads runs every 25 ms. There are at most 64 for each site.
