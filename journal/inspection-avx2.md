# The inspection with AVX2

## The problem

On Zen 3, which has no AVX-512, storage nodes took 19.4 of a lab batch's 40 CPU ms, half of it in the inspection, and validators 2.8.
A scan batch took 13 ms to decode and 85 to inspect. The aim was half of each at equal detection. **It was missed** for labs, and for scans by less.

## Result

CPU ms a batch on a 32-core Zen 3, with 32 processes that each parse, inspect, summarize, commit, encode, compress and score their own batches.
`053f58e9` and `56660d3d` ran alternately, three times each. A cell is the range. Later commits have only the gains in the tables below.

| Inspection, summary and window | Before | After |
|---|---|---|
| Labs, 20,000 rows of 13 generators | 8.5–9.4 | 6.9–7.5 |
| Labs, 2,000 rows | 2.4–2.5 | 2.1 |
| 128 columns | 30–31 | 25–27 |
| Sepsis | 7.7–8.6 | 6.8–7.4 |
| Diabetes | 3.6–4.0 | 3.6–3.7 |
| Scans | 82–86 | 55–59 |
| Labs: Parquet and compression; one score | 1.4–1.6; 0.20–0.32 | 1.2–1.3; 0.16–0.17 |

Against 0.6.0, with both builds at once on one processor of a loaded Zen 5 and AVX-512 off, labs took 0.67, 0.67 and 0.72 of the time. Scans took 0.50, 0.52 and 0.56 with their decoding.

In `sustained_labs` on 14 cores of a Zen 5 with AVX-512 off, the profiles gave 8.6 ms before and 6.5 after for the inspection, 2.1 and 1.9 for Parquet and compression,
and 3.1 and 2.4 for the validators. Those are single runs, at 14,000 accepted a minute, and the first was overloaded.

On those 14 cores, one run of `main_job_scans` with its readers accepted all of 3,000 batches a minute at a p99 of 1.0 s, with 12 cores busy. A batch cost 105 ms at
storage nodes and 72 at sites, and wrote 5.6 MB. The slowest batches waited for shard writes. The target of 4,500 on 32 cores was not run.

## Detection

**Tables are identical.** Inspection statistics, summaries, summary scores, full scores, Parquet files and compressed files were compared with those of
`053f58e9` after every step: 490 batches of 77 to 84,000 rows, of labs, 128 numbers, Adult, BRFSS, Diabetes and Sepsis, 108 of them poisoned.

**Scans round differently.** Features are whole gray levels, which adds a variance of 0.1 where the smallest ridge is 10. That changes which
rows are a class's tail, so `mislabeled_images` moves by up to 0.07, or 2.4% where it fails, and the outlier score by 0.4%. Stamps and repeats are identical.
`cirrus-bench attack screen --sites 12 --colluders 1 --patients 12000 --honest-batches 12` ran on the same generators of simulated scans,
MNIST, PneumoniaMNIST and MedicalMNIST. Both builds rejected none of 528 honest batches. Of 456 poisoned ones, the old rejected 355 and the new 356,
and no attack lost one.

**No shortcut gives a crafted batch more work than before.** A row sum visits each sampled row at most once for each feature, and the filter of value pairs works within the
same budget of visits.

## Each change's gain

Microseconds a batch, from profiles on a loaded Zen 5 with AVX-512 off, unless a row names Zen 3. They vary by a tenth.

| Labs | Before | After |
|---|---|---|
| Pairs of bins: carry-save sums over each bin's rows of a transposed sample, and the largest bin by subtraction, in place of Four Russians | 600 | 430, and 130 to transpose |
| Further conditions use the same matrix, so they cost their subgroup's rows, not all 300 sets | 480 | 210 |
| Numeric bins by comparisons with their bounds; then with the next feature's sets prefetched | 330 | 250; 150 |
| The filter of value pairs: limits that include the 14 nats of evidence (11 rows, not 8), so that two halves of a value's rows can be compared apart | 390 | 280 |
| Four break-even rates in one scan for ranges | 170 | 60 |
| A search for an excess had one SSE move among AVX instructions, which costs Zen 3 two faults a call | 300 on Zen 3 | Not measured |
| Interleaving 32 rows at a time, and no overlapping last tile | 320 | 200 |
| PEXT on Zen 3, which has it in hardware | 120 | 60 |
| Two outcomes of Sepsis: one copy and one count of each serve the inspection and the summary | 23,800 | 17,400 |
| A score decodes its summary without copies, and sums bins in registers | 200 | 180 |

| Scans | Before, ms | After |
|---|---|---|
| Scatter and whitening in 16-bit products, on triangles of 16 columns, not 48 | 28 | 19 |
| A DCT of four folded quadrants in 16 bits | 14 | 5.4 |
| Pixel histograms by carry-save adders | 7 | 2.4 |
| The discriminant through the same kernel | 6 | 2 |
| The Cholesky factor as products of whole rows | 6.6 | 4.2 |
| Dequantizing by byte shuffles, which replaces two kernels | 3.7 | 1.3 |

With AVX-512, labs take 0.92 of the earlier time and scans 0.82, although three AVX-512 kernels are gone. The widest schema is scored in 0.4 of the time.
A table of 4 columns and 100,000 rows takes a fifth longer, because it fills a tenth of a row's 256 bits.

## What failed

| Option | Result |
|---|---|
| Profile-guided optimization | 1%, for a minute more in each build |
| Listing a sparse bin's rows bit by bit | Counting the bits to choose the method cost what it saved |
| Prefetching in the gather of a class's rows | No gain |
| Neighbors of a value found once for all classes | 350 to 350: the time is in divisions and square roots |
| Three parts in the filter; features straight from a scan's record | Not built. The first passes most values of fine columns. The second misses what clipping the pixels does. |

We expected the row sums to take 170 µs, not 560. We had counted vector operations, but listing the rows takes as many instructions as summing them.
We expected 16-bit products to halve the scan's, because they halve the work of the multipliers. They gave a third, which is their saving in instructions.

## What stands in the way

A saturated processor runs about 6 of these instructions a nanosecond in each thread, whatever their kind, so the limit is a count of instructions.
The lab search needs about 14 million (estimated), or 2.3 ms: 5 to count, score, sort and bin 680,000 cells, 2.5 for pairs of bins, 3 for tallies and ranges, and 3.3 for value pairs.
About 1.3 ms more is arithmetic on the 8,700 levels and 45,000 pairs of bins, which a batch of 2,000 rows pays too. It depends on the batch's own counts, so none of it can be cached.

- **The profile is flat.** No function takes 6%.
- **Each pass over a batch misses the shared cache** on a busy machine. The kernels that stream took a third of their time in isolation: 14 µs to interleave, 94 to bin, 27 to gather.
- **Halving needs a weaker search.** Fewer seeds and fewer visits lose detection ([screen-cpu](screen-cpu.md)).
- **Huffman codes** take 6.6 instructions a symbol, and SHA-256 runs in hardware. Of the validators' 2.4 ms in a loaded cluster, the scores are 0.8. The rest is frames, signatures and system calls.
- **Scans** need 480 million products a batch for exact distances of every row, a third of their time.
