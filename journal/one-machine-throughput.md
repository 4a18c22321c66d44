# Throughput on one machine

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
