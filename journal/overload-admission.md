# Admission under sustained overload

## Problem

With 30,000 lab batches offered a minute, publishes queued for up to 50 s and the quiet sites' median
was 11 s. On saturated processors, latency is the work in progress over the throughput, and three
queues held too much: 256 publishes at a site, 40 or more uploads at a node, and 4,096 pending panels.

## Steps

| Step, cumulative | Offered | Accepted a minute | Quiet sites' p50 |
|---|---|---|---|
| Before | 30,000 | | 11 s |
| 1. A site refuses before sampling; backlogs share a capacity of 3 for each validator | 25,000 | 9,364 | 2.2 s |
| 2. A node limits batches in processing: 8 for the busiest site, 24 for an idle one | 24,000 | 10,408–11,336 | 2.1–2.3 s |
| 3. The 8 becomes 3 while refusals persist; sites collect garbage at 30% | 28,000 | 8,553–9,207 | 3.1–3.8 s |

The rows differ in machine, offered rate and kernels, so they are no controlled comparison. Step 1
includes the AVX2 kernels. Step 3 shows no gain and may be a loss: sites used 115–119 ms a batch in
the overload and 93–102 ms just before it, a rise that step 2 hardly had. It needs an alternating test.

## Choices

- **A site sheds only after 3 s of refusals,** and keeps 12 publishes in progress. An outage causes no
  refusal, so a failover still queues.
- **A backlog capacity of 2 for each validator failed** the scheduler's simulation, with 89% of the
  validators' throughput: random panels leave some of them idle.
- **Uploads cannot be limited tightly,** because a slow link holds its slot for seconds. Batches in
  processing can.

## What remains

Quiet sites are almost never refused, but they are delayed. Their priority applies to validators'
queues, and on one machine the queue is in the kernel's scheduler instead.
