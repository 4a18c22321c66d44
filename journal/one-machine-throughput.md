# Throughput on one machine

Superseded by [panels-at-storage-nodes](panels-at-storage-nodes.md) and [compact-scans](compact-scans.md).

## Roofline

10,000 lab batches a minute on 32 processors leave 192 ms of CPU time for each, readers included. They
write 240 MB/s to a disk that takes 2 GB/s, so labs are bound by the processors. The baseline used
390–450 ms. 1,000 scans a minute leave 1,920 ms each and write 650 MB/s.

## Labs

The development machine has AVX-512. The measuring machine, like most at hospitals, does not, and there
one portable loop took 65% of a site's time. No profile on the development machine could have shown it.

| Change | One score, AVX-512 disabled | Sites, ms a batch | Accepted a minute |
|---|---|---|---|
| Baseline | | 297–323 | 3,618–4,448 |
| Before this work | 22.4 ms | 276 | 4,328 |
| Portable loops unrolled | 21.5 ms | | |
| AVX2 counting, partitioning and missing codes | 10.7 ms | 104 | 8,956 |
| One multiplication, tiled gather, scratch stack | 6.6 ms | 94–99 | 9,421–9,712 |

The single-score times come from a loaded machine, where the 10.7 ms binary also measured 8.1 ms.
The last three changes were measured together; their shares of the sites' profile separate them:

- **Tiled gather:** 8% to about 2%. Eight columns are interleaved, so one random access fetches eight codes.
- **Scratch stack:** clearing memory fell from 2.4% to under 1%. `sync.Pool` strands a value on each
  processor. The largest site shrank from 356 to 219 MiB.
- **One multiplication:** a tally outside the scanned class now fits in 32 bits, so a vector takes 8
  operations, not 10. The kernel fell from 3.8 to 2.9 ms on the development machine, but on Zen 3 it
  stayed at 37–39 ms a batch. The expected 7 ms did not appear.

Estimated and not built: carry-save adders need equal weights in adjacent vectors and save under a
tenth; Four Russians tables would save about a third of the kernel, 8% of a batch, for about 250 lines.

The result is 2.4 times the baseline and misses the target: 10,000 a minute is the ceiling itself, so
queues form. A p99 of 1 s probably needs a fifth less CPU time.

## Scans

| State | 750 offered: accepted, p99 | 1,000 offered | Storage, ms a batch |
|---|---|---|---|
| Before this work | p99 5.7 s | | 608 |
| Large shards leave the page cache after their sync; sites recycle batches | 696, 3.0 s | 464 | 513 |
| Also after reads; scrub and repair yield; a larger buffer pool | 751, 4.6 s; 511, ∞; 473, ∞ | 704 | 411, 765, 847 |

The changes within a row were not measured apart. In the collapse at 1,000, the disk took up to
1,350 MB/s, twice what the offered load needs, and one node used 6.5 GB. That fits nodes being presumed
failed, which shrinks k and multiplies the bytes, but it was not confirmed on this machine. The scrub
and the page cache were the wrong main suspects: two of three runs still collapsed without them.
The send window of `34775f8` came after these runs.

## Scans with the send window

Commit `4966fff` was alternated with a variant that reverts two suspects from `5431f81`: the stricter
storage processing limit, and the sites' `GOGC` setting. Each run offered 560 batches at 750 a minute on
32 Zen 3 processors, and had no violation.

| Run | Variant | Accepted a minute | Refused | p50, s | p99, s | Sites, ms a batch | Storage, ms a batch | Largest site, MiB |
|---|---|---|---|---|---|---|---|---|
| 1 | `4966fff` | 621 | 38 | 0.61 | ∞ | 647 | 475 | 402 |
| 2 | Reverted | 704 | 0 | 0.41 | 3.5 | 625 | 461 | 549 |
| 3 | `4966fff` | 681 | 0 | 0.44 | 4.8 | 661 | 469 | 358 |
| 4 | Reverted | 747 | 0 | 0.50 | 1.8 | 670 | 464 | 454 |
| 5 | `4966fff` | 751 | 0 | 0.41 | 1.0 | 598 | 420 | 353 |
| 6 | Reverted | 751 | 0 | 0.45 | 2.5 | 648 | 444 | 477 |

Storage no longer reached the 765–847 ms a batch of the earlier collapses, but the target is still not
met reliably. In runs 1 to 3, the longest stall came in the last 2 s of the 45; the cause is unknown.

The variant was better in two of three pairs, and met the p99 target in all three. It was not adopted,
because the comparison is inconclusive: the ranges overlap, both variants' rates rose from pair to pair,
and the variant always ran second. Run 1 also trained the models, so its runner peaked at 7.1 GiB, not
1.2. The processors waited for the host for 28, 205 and 43 s in the three pairs. The variant's largest site
used 96–147 MiB more, and its effect on quiet sites in an overload was not measured. A repeat needs a
warm-up run and the opposite order.

## The scan stalls are the disk's

A timeline of each run, with the disk's counters beside the latency of each stage, ended the guessing.
Until a stall, scans at 1,000 a minute take 0.45 s and the disk is 40% busy. During one, the disk is 95–99%
busy and takes 305–440 MB/s, half of what it took a second earlier, and the processors are idle.

Without Cirrus, 40 files of 1 GiB written with `dd oflag=direct,dsync` show the same:

| Files | Rate |
|---|---|
| 1 to 12 | 1.2–2.3 GB/s |
| 13 to 27 | 358–652 MB/s |
| 28 to 40 | 0.8–2.6 GB/s |

The roofline had used the 2 GB/s of a short test. A scan batch stores 39 MB, so 750 a minute need
490 MB/s, which is inside the slow range. The two constants suspected above were innocent.

| Way to write fewer bytes | Bytes | Why it was not built |
|---|---|---|
| Three data shards of five | 67% | Every write would wait for the slowest node, and a batch would have no shard to spare. |
| Predict and compress pixels before coding | 77% | A new layout format, and repair could no longer derive a shard from the file. |
| Zstandard pages in the Parquet file | 88–92% | Too little, for 12 ms at each validator and reader. |

Five nodes on one disk exist only in a benchmark. With a disk each, a node writes 98 MB/s at that rate.

## Labs after the faster screen

| Change | Sites, ms a batch | 10,000 offered: p50, p99 | Reads, Gbit/s |
|---|---|---|---|
| Before | 94–99 | 0.31–0.58 s, 2.3 s or refusals | |
| Pages decoded lazily; reads go to the node that took the upload, and yield to screening | 89 | 0.19 s, 0.72 s | 4.3 |
| The faster table screen (`table-screen-speed.md`), and the steps of `overload-admission.md` | 59 | 0.11 s, 0.38 s | 6.4 |

Each of the last two rows is one run. In the profile before them, parsing all 128 entries of a page took
1.7% of the machine, although a sampling reader uses about two.

## 300 readers at once

The publish p99 of `reader_burst` is the third slowest of 250, and the slow ones all fell in the first half
second. The reads themselves, 29 Gbit/s, add only 7 ms to the median. In a profile of that half second, TLS
handshakes took 38% of the CPU time, nearly all with coordinators. A new client asked for the directory and the
latest version concurrently; each call dialed a random coordinator and then the leader, and the election
watcher dialed a third.

| Client | First batch, p99 | Publish p99, before and during the burst |
|---|---|---|
| Five handshakes | 579, 943, 515 ms | 62 to 143, 71 to 220, 66 to 125 ms |
| **Two: later calls wait for the first** | 668, 423 ms | 61 to 93, 49 to 66 ms |
| The same, with one scoring core for each site | 401, 428 ms | 50 to 63, 47 to 54 ms |

Pacing handshakes at the servers was considered. A server cannot tell a reader from a site until the
handshake ends, so sites' new connections would have waited too.

With 0.7.0's client, on 14 processors of a loaded Zen 5, the first batch's p99 was 931 and 1,134 ms in two runs. It was 1,150 ms in one run whose 300 readers opened
the consensus view. That is within the target of 2 s, so nothing was changed.
