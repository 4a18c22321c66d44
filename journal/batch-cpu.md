# The CPU time of a lab batch in 0.8.0

This continues [storage-cpu](storage-cpu.md), [site-cost](site-cost.md) and [screen-cpu](screen-cpu.md).

## Problem

A batch of `sustained_labs` cost 30 CPU ms in 0.7.0. The target was 25, and the floor is 15. **The target is missed.**

## Method

The runs use `sustained_labs` on 32 Zen 3 processors without AVX-512: 6 s at 20,000 a minute, then 14 s at 36,000, which is reported. The first run on a fresh
machine costs up to 5 ms more. The bug fixes of 0.8.0 cost nothing measurable: `d3cd12db` took 30.7, 29.1 and 30.0 ms on seed 41, alternating with
34.8, 29.8 and 29.7 for 0.7.0.

## Result

```sh
tools/measure-workload workloads/sustained_labs.json --seed 60713 --rates 20000 36000 --duration 24
```

0.7.0 and `0f3e808a`, which has the changes below and other work, alternated three times. Other tenants contended for the host, and the cost follows that
contention more than the release. The changes' own gains add up to about 1 ms, and **these runs do not resolve it**. None had a violation.

| At 36,000 a minute | 0.7.0 | `0f3e808a` |
|---|---|---|
| CPU ms a batch | 35.1, 34.3, 38.9 | 34.0, 33.5, 28.3 |
| Of which storage nodes | 18.4, 18.4, 20.3 | 18.1, 17.8, 15.2 |
| Of which sites | 11.2, 11.4, 13.8 | 11.6, 11.3, 9.2 |
| Refused, of 7,200 | 0, 103, 729 | 122, 587, 0 |
| Seconds for which the processors waited for the host | 146, 43, 65 | 204, 43, 20 |
| CPU ms a batch in the phase at 20,000 | 44.9, 35.5, 36.9 | 35.4, 33.4, 36.7 |

In the first phase, which has the first fits, the disk took 0.87 to 0.89 MB a batch against 0.74 to 0.78. The second phase shows no such difference. The cause was not measured.

## Where the time goes

`perf record -a -e cpu-clock -g` for 5 s at `d3cd12db`, in a first run, which took 33.9 ms.

| Storage nodes | ms | Sites | ms |
|---|---|---|---|
| Inspection, summary and window | 6.8 | Sampling: sums 1.6, lookups 1.2, the label model 1.4, the rest 0.8 | 5.0 |
| Uploads and shards: TLS, sockets, copies | 2.2 | Validators: scores 1.0, frames 0.9, signatures and hashes 0.5 | 2.4 |
| Parquet, compression, validation | 1.4 | Upload: TLS, sockets, copies | 0.9 |
| Panels | 1.4 | Scheduler and collector | 0.6 |
| Scheduler and collector | 1.0 | SHA-256 | 0.5 |
| SHA-256 | 0.9 | The rest | 0.9 |
| Catalog and archive | 0.7 | | |
| Disk, stripes, the rest | 2.8 | Coordinators | 5.3 |

No function of the inspection takes over 0.45 ms. Three kernels of the sampler and SHA-256 are the only functions of the product above that.

With 1,800 sites and 5,000 readers (`failure_at_scale`, AVX-512), a node's profile is another one: the inspection is 10% of it, lookups in Pebble 9%, allocation and
collection 12%, and reading files for readers 14%. Most changes below come from that profile.

## Each change by itself

Times are on Zen 5, and are each batch's fastest of 8 to 30 calls, for 12 generators. Shares are of one profile of that workload before the change, and one after it.
A digest of 120 batches' rows, statistics, summaries and scores is unchanged.

| Change | Before | After |
|---|---|---|
| The upload and the file are hashed in one interleaved pass (Zen 3, in the runs) | 0.90 ms | 0.54 ms |
| The catalog caches the pool log's hashes: `ProveEntries`; `serveLatest` | 1.7%; 1.7% | 1.1%; 1.3% |
| A model's leaf is decoded once: `handleIndexQuery` | 1.7% | 1.1% |
| The sampler with AVX-512: wider sums, and a binary search in registers for the codes | 1.51 ms | 1.15 ms |
| Uploads use the Huffman encoder of stored files, and four histograms; their sizes are equal | 1.04 ms | 0.76 ms |
| Vector minima and maxima: validation | 0.047 ms | 0.013 ms |
| The same, one membership test for a column's values, and a choice of the kernel that lists rows: inspection with AVX2 | 1.99 ms | 1.95 ms |
| Sites borrow a summary from its frame, and reuse their logits | 0.35 ms in the profile above | Not measured alone |
| Responses are read into a buffer of their size; archive frames, the encoder and the window reuse memory | An eighth of the allocated bytes | Not measured alone |
| A signature's points are added as they are loaded | Stack growth of 0.2% to 0.5% | Not measured alone |

A node now verifies an upload's digest after it has parsed and encoded the rows, and before it stores or registers anything. A site signs any digest that it likes, so the
check never protected the parser.

## What failed

| Option | Result |
|---|---|
| A rank bitmap of 2.5 KiB in place of each column's 16 KiB cell table (`2015e133`, removed by `06e005b7`) | We guessed that the lookups missed Zen 3's second-level cache. With 24 processes at once, a batch took 4.4 and 5.5 ms against 4.1 and 5.2. |
| Decoding a summary's varints without branches | A score took 44 µs against 37. |
| Shards read with `O_DIRECT`, or with `POSIX_FADV_RANDOM` | 35 and 69 µs against 47 for 108 KiB. Readahead wasted nothing, and the page cache saves repeated reads. |
| Speculative store bypass as the reason for Zen 3's slow histograms | Disabling it on Zen 5 makes them ten times as slow, which is not Zen 3's profile. |

Pebble's compactions take 4% of a node at 150,000 batches a minute, because each flush spans the catalog's sequential keys and its random ones. For 300,000 batches,
the catalog wrote 6.7 to 6.9 kB a batch. Nothing below was adopted, and the machine was too busy to compare CPU times.

| Option | kB a batch | Why not |
|---|---|---|
| Tables split at the sequential prefixes | 5.2 | Four times the files, which was not tested on a long history |
| 8 sublevels in level 0, not 4 | 5.4 | Each lookup visits more of them, and lookups cost more than compactions |
| Memtables of 16 MiB, not 4 | 4.0 | The reserve for a full disk must grow. Reads took five times as long until the block cache grew too. |
| Both memtables and splits | 3.2 | Both reasons |

## What stands in the way

Sampling, the inspection and the validators' scores are 14 ms, and their results must not change. Hashes,
encryption and sockets are about 6 ms, which the formats fix. We found no remaining change above 0.3 ms: parsers written by hand for a summary, a leaf or a
Parquet footer could gain at most their 0.1 to 0.25 ms in the profile. Reaching 25 needs a cheaper search or generator, and so new verdicts or rows.
