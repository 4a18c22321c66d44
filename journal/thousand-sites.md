# What limits 1,000 sites

With [panels at the storage nodes](panels-at-storage-nodes.md), the first run of `scale_1000` accepted 27,631 of
70,000 batches a minute, at a median latency of 50 s, and refused 17,798 honest publishes. The machines are those of
[scaling](../docs/results/scaling.md#method). Every figure here is one run, and one machine that often led was about a third
slower than the other coordinators, so small differences mean nothing.

## Roofline

CPU time was sampled over 8 s of steady load. Profiles of whole runs had misled us: most of their `get-status` and
directory calls belong to the setup.

| Resource | For a batch | Limit a minute |
|---|---|---|
| Storage machines, 120 cores | Labs at 80,000: about 50 ms, of which 35 in the node and the rest in the kernel and the tunnel | 140,000 |
| Site machines, 160 cores | Labs at 80,000: about 43 ms, with the runners | 220,000 |
| The same with 3,100 readers, 1% scans and vetoes | About 110 ms on storage machines and 160 ms on site machines, at 45,000, with much of it fixed | Not extrapolated |
| The goroutine that applies blocks, with 100 vetoing colluders | 0.55 ms at a follower; 0.9 ms at the slow leader, whose other cores are busy | 67,000 at that leader |
| Signatures at each coordinator | 19 with vetoes, at about 60 µs | Parallel; 1.3 cores at 70,000 |
| The leader's link | 3 to 6 kB to each of 4 followers and 15 archives | 82 MB/s at 80,000 |

Applying is the only serial step, and vetoes make it slow: each failing score is committed at once and widens its
panel, and scores took 2.8 of the 5.8 s that the goroutine ran in 8 s.

## Steps

The probe is `scale_1000` for 25 s, without readers or faults. The rate is of registrations, 10 to 18 s into the load.

| Build | A second | Leader's CPU time in 8 s |
|---|---|---|
| A cache shared by read snapshots | 430 | Collector 3.8 s, `check-upload` 3.1 s, applying 5.0 s |
| And: no hedges at a busy node; `GOGC` 400; an update cache of two generations; fewer pings and score sets | 660 | Collector under 1.5 s, `check-upload` 2.7 s, applying 5.3 s |
| And: shared archive frames; blocks decoded once; 32 blocks in flight | Measured only with readers | Archive from 2.6 s to under 1.9 s; decoding, 0.3 s, left the serial path |

There was no time for a run of each change alone. The shared cache was the first guess, since Pebble lookups were 15% of
the first profile. It left them at 9%, and throughput as it was.

## Hedges multiplied the overload

Throughput fell from 735 to 430 a second as the queues grew, while the sites sent 900 MB/s, enough for over 1,000
uploads. A site hedges after three times its median latency, which was meant to [need no budget](hedged-transfers.md).
But most of 1,000 sites publish too seldom to learn a new median, so by our reading they sent a copy every 600 ms,
and each copy was inspected and stored. We did not count the copies.

| Option | Result |
|---|---|
| Back off exponentially | Not built. The first copy alone doubles the load. |
| Let the leader refuse a second upload of a release | Not built. It cannot tell whether the first node has failed. |
| **A node that registers other uploads answers `102 Processing`** | Kept. Sites sent 38 to 40 MB/s a machine for 660 releases a second, against 45 for 430. A node that is cut off stays silent, and is hedged as before. |

The price: a node that is slow but works keeps its uploads.

## A deeper pipeline hid new versions

The goroutine that applies blocks was idle a third of the time, so we raised the blocks in flight from 8 to 32. That
was a mistake. A linearizable read waits for all of them, about 2 s. A catalog that was 1,024 changes behind caught up
with such reads, so it never did, and its node refused `latest`. With 60 sites the ledger accepted 1,600 batches a
second while readers saw no new version for 19 s. Such a catalog now polls, and 10 blocks are in flight. The
ledger then accepted 1,700 a second, and a reader saw new versions in every 2 s.

## Six nodes fitted one model

A lagging node is not responsible for fits, so the duty moved from node to node, and none stopped once it had
started. Six of fifteen nodes each spent 3 cores for up to 3 minutes on a fit that takes 41 s. A node now stops after
10 s without the duty. In the last run, one node made all fits.

## Result

| `scale_1000` | Accepted a minute | Honest refusals | Lab p50 | Longest stall | Readers served | First batch p99 |
|---|---|---|---|---|---|---|
| Before | 27,631 | 17,798 | 50 s | | 92% | 7.2 s |
| With the three steps | 46,447 | 13,090 | 15.8 s | 15.3 s | 66% | 17.8 s |
| And 10 blocks, the catalog's polls and one fitter | 46,707 | 12,625 | 11.3 s | 2.6 s | 97% | 6.1 s |

The first row also lacks a change that keeps leases from expiring at a saturated leader. In both later runs the slow
machine led for the first 30 s. The target of 65,000 is missed.

## Not done

- Holding a failing score for 100 ms would merge most panels into one commit. It widens the time in which a crash
  loses that score until its validator is asked again.
- Batch verification of Ed25519 accepts other signatures than single verification, so it needs a cluster version.
- Each wait for a verdict holds its own connection to the leader, so a backlog causes handshakes: 6% of the leader's
  CPU time, and 10% of a storage node's for uploads and reads. HTTP/2 or session resumption would cut that.
- Applying on its own goroutine would overlap it with the log's sync, and batching `check-upload` would save 6%.

## Figures that the manual gave for 0.4.0

### Method

The runs used default settings on 40 AMD EPYC virtual machines of 8 cores: one for each of 5 coordinators and 15 storage
nodes, and 20 for the sites and readers. Their network was tunneled, which took about one core of a busy machine.
Site machines lost up to 2 cores to other guests, and one coordinator's machine was about a third slower than the others.

```sh
tools/run-machine alliance workloads/scale_1000.json out 20 MACHINE_INDEX    # on each machine
cirrus-bench check --output merged runner-*/history.jsonl
```

Workloads has the whole procedure. Each figure is one run, with a new alliance.
The checker found no violation, and read every acknowledged batch back with all nodes running. The code was tuned
on the seeds of `scale_1000` and `storage_scaling`.

### Labs without faults

`scale_1000_labs` raises the rate of 1,000 sites every 10 to 12 s. No publish was refused. Commit `8fa2048`:

| Offered a minute | Accepted | p50 | p99 | Leader's cores |
|---|---|---|---|---|
| 40,000 | 39,715 | 0.16 s | 0.30 s | 2.6 |
| 60,000 | 59,620 | 0.21 s | 0.47 s | 3.2 |
| 80,000 | 79,645 | 0.29 s | 0.58 s | 3.7 |

The target is 80,000 at a p99 of 1 s, with the leader under 3 cores. The leader misses that. Higher rates were not offered.

### Colluders, readers and faults

`scale_1000` offers 70,000 batches a minute for 90 s, 1% of them scans. It slows 50 sites, kills the leader, and later
kills two storage nodes. Commit `f1c4f5e`:

| | Target | Result |
|---|---|---|
| Accepted a minute | 65,000 | **46,707** |
| Violations; failed reads | 0; 0 | 0; 0 |
| Honest publishes refused | 0 | **12,625** of 97,703 |
| Honest batches rejected | | 35 |
| Lab latency, p50 | | 11.3 s |
| Lab latency, p99 | 1.5 s | **Unbounded**, since a refusal counts as infinite; 16 s for the quiet sites |
| Readers' demand served | 90% | 97%, at 14.2 Gbit/s |
| First batch, p99 | 2 s | **6.1 s** |
| Longest time without a new version | | 2.6 s, at the leader kill |
| Poisoned batches accepted | | 21 of 1,337 screened |

The offered rate exceeds the capacity, so these latencies are those of full queues. The quiet sites had no refusal.
A rate below the capacity was not run with these faults.

### 5 and 15 storage nodes

`storage_scaling` offers 120,000 lab batches a minute from 60 sites for 20 s. Set `cluster.storage_nodes` to the
alliance's size. The rate is that at which the pool grew during the load. Commit `8fa2048`:

| Storage nodes | Accepted a minute | Limit |
|---|---|---|
| 5 | 33,600 | The storage machines |
| 15 | 95,700 | The leader and the storage machines |

That is 2.8 times the rate, against a target of 2.3.

### Roofline

Busy cores of each machine, of 8, with the kernel and the tunnel:

| | Labs at 80,000 a minute | `scale_1000` |
|---|---|---|
| Leader | 4.7 | 5.5 |
| Follower | 2 to 2.5 | 2 to 3 |
| Storage node | 4.5 | 4 to 5.5 |
| Sites and readers | 2.9 | 4.5 to 6 |

The leader applies blocks on one goroutine, which is the limit of `scale_1000`. A veto is committed at once and
widens its panel to about 18 scores, so a release takes up to 0.9 ms there. Give the coordinators the fastest cores.
The journal has the profiles and the remaining options.
