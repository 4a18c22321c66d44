# The cost of moving bytes through storage nodes

## Problem

At 10,000 lab batches a minute with 1.5 GB/s of reads, about 2.5 GB/s cross TLS. A profile of the
baseline showed a quarter of the CPU time in system calls, and every request allocated its buffers.

## Each change by itself

CPU milliseconds for one 0.5 MB operation, summed over the client, five storage nodes and five
coordinators (`bench/storagepeers`, 16 clients, three alternating runs). The machine was
oversubscribed two to six times, so rates varied threefold and only CPU time is compared.

| Change | Durable write | Assembled read | Cached read |
|---|---|---|---|
| A file for each shard | 19.7, 20.7, 18.8 | | |
| Packed segments | 14.2, 13.8, 12.8 | 4.13, 3.97, 3.72 | 1.44, 1.41, 1.53 |
| + recycled shard buffers | 12.5, 12.0, 11.5 | 3.68, 3.08, 3.50 | 1.50, 1.41, 1.57 |
| + coalesced TLS records | 11.1, 11.1, 12.0 | 2.89, 2.99, 3.02 | 1.20, 1.12, 1.25 |
| The same, in a second series | 15.4, 12.9, 11.6 | 3.68, 3.67, 3.74 | |
| + reference-counted file buffers | 12.7, 12.0, 10.8 | 3.28, 2.68, 2.98 | |

- **Coalescing.** `crypto/tls` makes one `write` call for each 16 kB record. A wrapper below it holds
  full records until a short one or 256 kB arrives, with a 1 ms timer for a message that ends on a
  record boundary. A wrapper above TLS would need no timer, but `net/http` expects a `*tls.Conn`.
- **One free list, not `sync.Pool`.** The first version used `sync.Pool` with power-of-two sizes. It
  would have cached a 0.6 MB file in 1 MB, and can strand a 16 MB buffer on each of 32 processors. A
  buffer that is never returned is plain garbage, so error paths need no cleanup.
- **XXH64 for shards.** Chosen by arithmetic before the baseline: SHA-256 at 1.2 GB/s over 2.5 times the
  file, at sender and receiver, would add 60 ms to a scan batch. Nodes do not lie, so a shard's digest
  only has to detect corruption. XXH64 is 1–2% of the profile. Clients still verify SHA-256, and so
  does re-encoding, which creates new shard digests.
- **Inspection overlaps the write.** Both are needed only at registration. Not measured by itself;
  inspection takes 13 ms of a lab upload and 50 ms of a scan upload.

## What remains

The profile of an assembled read is now kernel 21%, AES-GCM 14%, the client's SHA-256 11% and copies 6%,
with no function of ours above 1%. Going further means kernel TLS, or clients that fetch shards themselves.

## Overload and slow clients

- **Admission uses dynamic thresholds,** as shared-buffer switches do: a site may hold no more than
  what is still free. It needs no rate estimate and no configured ceiling. A fixed limit for each site
  would either throttle a lone site or let 60 sites exhaust memory. In the simulated test at twice
  the ceiling, two busy sites share the remainder equally and quiet sites lose nothing.
- **Wrong first setting.** A scan upload cost 8 of 32 units, which left a busy site one or two
  concurrent uploads on a node that was nearly idle. It now costs 4 of 40.
- **Responses pin their file,** and pinned bytes are limited. The alternative, letting a file be
  evicted under a slow reader, would assemble 15.7 MB again for each chunk exactly when memory is short.
  Validators have a second allowance, with four transfers each, so that readers cannot starve screening.

## Figures that the manual gave up to 0.3.0

They precede [compression](shard-compression.md). They are CPU time on a loaded 32-core AMD EPYC virtual machine with AVX-512 (`make benchmark-storage`).

An uncached read costs 2.7–3.3 ms. A lab batch of 20,000 rows is encoded in 0.33 ms and decoded in 0.41 ms.

In one run of `workloads/storage_faults.json` (500 batches a minute for 100 s), full redundancy returned
2.1 s after a wiped node did, and within 3.4 s of each pause, corruption, full disk and old disk.
The largest node used 723 MiB. That run precedes the rule that a busy node repairs two files at a time.
