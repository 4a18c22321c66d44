# The computation for each batch

Sampling and inspection were 17 of a lab batch's 44 CPU ms, and rendering most of a reader's. Every change below keeps rows, bytes,
statistics and summaries identical: digests of 256 lab batches of four sizes and of four scan batches were compared after each.

**Method.** The builds ran at the same time on one processor of a loaded AMD EPYC (Zen 5, 3.25 GHz), so they shared its
disturbances, and evicted each other's caches as a saturated node does. `GODEBUG=cpu.avx512bw=off` selects AVX2. Times are CPU ms for
20,000 rows, in the run with the worst ratio of three. Lab batches come from eight generators in turn. Only ratios within a row mean much.

| | 0.6.0 | Before | After | Limit |
|---|---|---|---|---|
| Sample labs, AVX-512 | 4.8 | 4.7 | 3.8 (fastest 2.2) | 1.2 |
| Sample labs, AVX2 | 4.5 | 5.2 | **5.4** (3.5) | 2.2 |
| Render labs, AVX-512 | 11.0 | 6.1 | 3.8 (2.3) | 1.4 |
| Render labs, AVX2 | 15.6 | 9.2 | 8.9 (4.5) | 3.2 |
| Inspect, summarize and window, AVX-512 | 6.1 | 6.5 | 4.8 (3.1) | 1.3 |
| The same, AVX2 | 6.9 | 7.5 | 6.2 (3.9) | 1.8 |
| Sample scans, AVX-512; AVX2 | | 71; 121 | 57; 120 (50; 88) | 26; 53 |
| Decode, inspect and summarize scans, AVX-512; AVX2 | | 53; 85 | 37; 75 (33; 58) | 13; 24 |

The limits are estimates. They count multiplications, permutations and increments at their measured rates: 0.155 ns for a 512-bit multiplication or
permutation, 0.3 for an increment in memory, and 0.45 for a line of the second-level cache. A chain has 85 pairs of products in each of 34
columns, which is 0.55 ms with VNNI and 1.1 without. The inspection's limit counts no search in floating point. That of scans assumes 137,000 products an image.

Three runs on a Zen 3, which has no AVX-512, had up to 300 s of stolen time. The quietest gave 5.0 ms for 0.6.0's sampling and **6.7** now, and 13.6 and 8.7 for rendering.

## Each change's gain

Gains are the changes in each function's share of a profile, so they are approximate.

| Change | Processors | Gain |
|---|---|---|
| Chain: a binary search by permutations replaces the table of cells, and byte permutations look up features | AVX-512 | 0.7 ms |
| Chain: three nodes share each load of features | AVX-512 | 0.3 ms; a fifth for 40 categories |
| The view's label model has rows in the lanes, so it needs no scalar lookup | AVX-512 | 1.6 ms |
| Its lookups in unrolled assembly | AVX2 | 0.2 ms |
| `label_floor` reuses the summary's risk scores | All | 0.35 ms |
| Its curve takes logarithms only in the last iteration | All | Those were a third of 4 ms, in batches that show a floor |
| Value pairs count one tile at a time, and a small class is copied first | All | 0.35 ms |
| Rows of a set are listed without a branch for each | All | 0.3 ms |
| Pairs of bins as a matrix product of population counts, with no horizontal sum | AVX-512 | 0.25 ms |
| Scans: hashes and histograms use the images that the DCT has just loaded | All | 6 ms |
| Scans: selection replaces sorting | All | 3 ms |
| Scans: DCTs of constant shape, the record codec and histograms | AVX-512 | 17 ms of sampling, 10 of inspection |
| The scan view draws its templates in 16-bit products, which are exact there | AVX2, AVX-512 | 6 to 19% of rendering; 11 to 25% with AVX-512 |

## Readers

CPU time over 0.6.0's, in three runs against a cluster of 12 sites (`bench/evaluation/reader_cpu.py`, `BenchmarkRenderRows`):

| | AVX-512 | AVX2 |
|---|---|---|
| Go, `ReadRows` | 0.33, 0.36, 0.38 | 0.58, 0.60, **0.65** |
| `pool pull` | 0.32, 0.40, 0.39 | 0.51, 0.49, **0.64** |
| Python, `PoolDataset` | 0.58, **0.61**, 0.58 | 0.54, **0.81**, **0.63** |

The target was 0.6. Of Python's 10 ms, rendering is 3.7. The socket takes 1.7, the shuffle 1.8, the conversion to floats 1.0 and the interpreter 0.9.
The next step is to shuffle the one-byte codes in Go, and convert them last.

## Other shapes

`BenchmarkInspectShapes` and the chain's `BenchmarkSample`, with AVX-512, before and after, in one run. A batch has at most 100,000 rows.

| Columns | Inspect 100 rows | 20,000 | 100,000 | Sample 20,000 | 200,000 |
|---|---|---|---|---|---|
| 4 | 4.5, 4.5 | 6.8, 6.6 | 5.5, 4.1 | 0.18, 0.13 | 1.8, 1.3 |
| 35 | 5.5, 5.3 | 7.8, 5.5 | 47, 25 | | |
| 128 | 9.6, 8.3 | 29, 15 | 85, 46 | 43, 33 | 419, 339 |

The constant 4 ms was the curve of `label_floor`, before its fix. With 128 numbers, the features of 64 rows take 97 kB and leave the first-level cache,
so sampling takes four times its limit. Summing several columns' nodes in one pass would repair that.

## What failed

| Option | Result |
|---|---|
| One row-major matrix of all columns for value pairs | 70% of the counting kernel was cache misses, but the matrix left the second-level cache: 9.4% of the profile against 10.8%. One tile at a time takes 5%. |
| Copying the majority class too | 4% more, for the same reason |
| Loading a node's noise before its sums | No gain |
| Two interleaved registers in the AVX2 draw (`6daacd12`, removed by `9657533a`) | Under 1% |
| 8-bit or 32-bit counters, and padded tables | 0.27 to 0.38 ns an increment in every layout |

We expected wider registers to halve the sampler. Its draw is a dependency chain of about 190 cycles for 64 rows, and the next column waits for it.

## What stands in the way

- **Sampling with AVX2 is slower than 0.6.0's.** The sums are 43% of it, at 70% of the multipliers' rate. Exact byte products with 16-bit partial sums should save 12% of the total
  (estimated), for a third implementation. Only fewer weights can save more.
- **The inspection is flat.** No function takes 8% of it, and it touches 3 MB against a cache of 1 MB.
- **Scans with AVX2 are matrix products,** half of sampling and 40% of inspection. A separable warp, a symmetric DCT and 16-bit latents would halve them, but they round
  differently, so they need a new generator format.
- **Parquet, Huffman codes and SHA-256** are already vectorized or in hardware, and were left.
