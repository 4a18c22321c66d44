# Screening before readers, without knowing the link's speed

Declining and the processor rule are superseded by [three load-control mechanisms](load-control.md).

## Problem

`scale_600` accepted 6,754 batches a minute, refused 6% of the honest ones and failed 5,900 reads.
Its [roofline](../docs/results/scaling.md#roofline) shows that screening needs about 2 GB/s of the 5–6 GB/s that
15 nodes could send, and that the readers ask for up to 4.2 more. The demand exceeds the links, so the
question is who waits.

Splitting that run's history into 10 s intervals showed three separate faults:

- Acknowledgements had a p99 of 1.9 s before any sampling reader had started, and scans took 10–30 s.
  That suggests slow nodes that still got their share of the uploads.
- From 170 s on, reads fell from 1,700 MB/s to about 5 and stayed there. Every failure was "made no
  progress". By the code, a reader that waited 1 s asked the next node, and each abandoned request left
  an assembly in that node's queue.
- Most refusals followed the resumption of the paused sites at 220 s, not the repair at 190 s as we
  had thought. See [large alliances](large-alliance-bottlenecks.md).

## What the network does

Plain TCP between the test machines, 0.6 MB responses from one sender to three receivers, 3 s each:

| Flows | MB/s sent | Their latency, p50 / p99 | 100-byte round trip from another machine, p50 |
|---|---|---|---|
| 3 | 205 | 9–18 / 18–24 ms | 3.6 ms |
| 24 | 295 | 35–59 / 217–381 ms | 4.2 ms |
| 192 | 242 | 231–312 / 1,600–2,400 ms | 6.7 ms |

The rates include one further flow to a fourth receiver. A few flows fill the link, and many lower its throughput.

## Options

| Option | Outcome |
|---|---|
| Pace readers by the heartbeats' delay, as LEDBAT does | Our first plan. The table refuted it before it was built: queues are kept for each destination, so a heartbeat sees 3 ms of a 300 ms delay. |
| A token bucket at a configured link speed | Not built. Equal machines sent between 194 and 523 MB/s within one minute, and no default is right. |
| Limit concurrent handlers | Not built. A 0.6 MB response fits into the socket buffer, so the handler returns before anything has arrived. |
| **One window of unacknowledged transfers, which screening enters without waiting** | Kept. TCP's acknowledgements are the clock, so it needs no estimate and works with any queue discipline. |
| Clients fetch shards themselves | Not built. It would save up to 1.6 GB/s of assemblies, for seven requests a file and a decoder in every client. It is the next step for read throughput. |
| Compress scans | [Measured earlier](parquet-writer.md#compact-scan-encoding-rejected) at 23%, which is under 3% of this workload's bytes. |
| Invite fewer validators | Nothing to change. A contested panel needs 17 passes. The excess was spares for congested validators: invitations fell from 20.6 to 16.9 a batch once transfers were timely. |
| A cache at each hospital | Measured below. Five jobs that sample 18 GB at random seldom ask for the same file. |

## Runs

One run each, on 40 machines. A run costs 37 core-hours, so changes were applied in groups. The first
row is from other machines of the same kind.

| Code | Lab p50 / p99, 30–80 s | Scan p99, 30–80 s | Reads, MB/s at 30–80 s / 160–220 s | Failed reads |
|---|---|---|---|---|
| `e2b2fc6` | 171–218 / 2,440–3,495 ms | 10–17 s | 1,735–1,782 / 1–1,258 | 5,900 |
| + window, interim responses, busy nodes decline uploads, repair waits for re-encoding | 180–197 / 437–517 ms | 2.4–4.1 s | 840–1,315 / 320–426 | 146 |
| + busy nodes decline reads, one routing key for upload and reads (`be376ab`) | 137–182 / 329–436 ms | 1.9–3.0 s | 1,813–2,036 / 993–1,351 | 0 |

The ranges are over 10 s intervals, and these latencies end when any runner saw the entry.

- **The window alone made reads slower.** Links were half idle. Our explanation: every reader visits
  every node, so all 3,000 collect at the node with the least room, and the total is 15 times that node's
  rate. The failures came at the end, when the window was lifted and the whole queue started at
  once, long after the readers' retry timeout. The window now stays finite, and queueing starts a new retry period.
- **Calibration** of 540 sites took 224 s, and now takes 67–73 s. It moves about 270 GB, so 6 GB/s allow 45 s.
  Busy nodes defer calibration batches; that was not measured apart from the second row's changes.
- **With 600 hospital caches**, readers got 11.2 Gbit/s against 12.2 without, and the lab p99 was 2.7 s
  against 1.9. The caches ran on the site machines, and that run also had the 4 s backlog rule of `8e5440f`.
  They pay when a hospital's jobs read the same files.
- **Repair** is not starved. In `disk_faults` on one machine at a load average of 60, full redundancy
  returned 3.5 s after the wipe.

## Details that mattered

- A response counts until at most one segment is unacknowledged, because a receiver may delay the last acknowledgement by 40 ms.
- On one machine the link never fills, but the processors do. A delivered read then counts for another
  50 ms. That constant was chosen by arithmetic: a floor of about 200 MB/s of lab files for each node.
- A review found two ways to hold the window. An upload counted before its body arrived, so it now counts
  from its last byte. The oldest request got the reserved transfer, so members now take turns. Dishonest
  validators can still fill the window, with four downloads each, but must receive the bytes.

## Cost

A sequential reader pays the queue's delay for each file. The ten followers of `scale_600` read one file
at a time, and got at most an eighth of what was published. A job that follows a busy pool must read concurrently.
