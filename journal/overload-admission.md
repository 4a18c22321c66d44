# Admission under sustained overload

The site's and the node's mechanisms are superseded by [three load-control mechanisms](load-control.md).

The leader no longer runs panels; see [panels at the storage nodes](panels-at-storage-nodes.md).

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

- **A site sheds only after 3 s of refusals,** and keeps at most 12 publishes in progress. An outage causes no
  refusal, so a failover still queues.
- **A backlog capacity of 2 for each validator failed** the scheduler's simulation, with 89% of the
  validators' throughput: random panels leave some of them idle.
- **Uploads cannot be limited tightly,** because a slow link holds its slot for seconds. Batches in
  processing can.

## Where the remaining delay was

Quiet sites were almost never refused, but their median was still 2 to 4 s. The history gives three
stages for each release: request to registration, registration to verdict, and verdict to readable.
Each row below is one run on 32 Zen 3 processors, at about twice the ceiling. The table screen became
faster between rows 3 and 4, so compare only rows that share a letter; those ran on one machine in turn.

| Step, cumulative | Pair | Quiet p50, s | Verdict, s | Readable, s | Accepted a minute |
|---|---|---|---|---|---|
| 1. As above | | 2.3 | 0.6–0.8 | 1.2–2.0 | 11,475 |
| 2. The workload's readers in their own processes | A | 2.2 | 0.6–0.8 | 0.8–1.7 | 10,638 |
| 3. The backlog capacity follows quiet sites' latency | A | 1.8 | 0.4–0.6 | 0.6–1.3 | 11,427 |
| 4. Validators order their own queue by the leader's priority | B | 1.7–1.9 | 0.4–0.6 | 0.6–1.5 | 11,520 |
| 5. A local site scores on one core, not sixteen | B | 1.8–1.9 | 0.5 | 1.0–1.8 | 14,712 |
| The same, on a slow disk | C | 1.3–1.8 | 0.3–0.5 | 0.4–0.8 | 11,835 |
| 6. Uploads in transit count; the reserve depends on the site's rate; a site lowers its concurrency at each refusal | C | 0.85–0.95 | 0.3–0.4 | 0.4–0.5 | 14,103 |
| Dropped: all processes in one scheduler group | D | 0.6–1.1 | 0.3–0.4 | 0.2–0.5 | 12,816 and 15,279 |
| Dropped: the same with sites at nice 5 (`9c1af46`) | D | 0.6 | 0.2–0.4 | 0.1–0.3 | 14,700 and 16,053 |

- **Wrong guess: the load generator.** A second between verdict and reader looked like 300 readers
  starving the observer in the same process. Step 2 shows that they did not. The readers stay apart,
  because real ones are.
- **The queue is at the leader.** The kernel gives each of 75 processes an equal share, and the leader
  needs three times that. All three stages then wait for its replication loop. So priority at validators
  (step 4) gained nothing here; it matters when validators are the bottleneck, as in the simulation.
  Only less work in progress helped. This is inferred from the stages, and was not traced.
- **A fixed reserve of 4 was most of that work.** Twenty busy sites held 80 releases, whatever the capacity.
- **Latency alone is no sign of overload.** The first controller refused 23 publishes in the simulation
  in which all validators become 20 times slower but keep up. It now acts only while the full capacity
  already causes refusals. With shared processors it takes the simulated quiet p50 from 1,327 to 714 ms at
  equal throughput, and with separate ones it changes nothing.
- **A refused upload costs a TLS handshake,** because net/http closes a connection whose body it did not
  read. By arithmetic, twelve waiting publishes made 20 refusals a second at each busy site; now there is one
  for five acknowledgements. That also replaced the storage nodes' limit of 3, which had shown no gain.
- **Scheduler priorities were dropped.** They help a little, but they tune the test machine and not the
  product: no deployment puts hospitals and the leader on the same processors.
