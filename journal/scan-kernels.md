# Vector kernels for scans

**Problem.** The prototypes took about 1.3 s of CPU for a batch of 20,000 scans: 520–640 ms to sample, and 82–103 ms at each validator. The targets were 60 ms to sample, 60 ms to inspect and 20 ms at a validator.

**Decision.** One family of avo-generated matrix kernels serves the DCT, the warps, the scatter matrices and the distances. The kernels do not pack their operands and mask their last vector, so a 12×28×28 product reaches 128 GFLOP/s, as large ones do (78–138). The prototypes measured 3 GFLOP/s for plain Go, 6–7 for gonum and 40–69 for Go's experimental intrinsics (prototype figures).

| Step | Arithmetic | At 130 GFLOP/s | Measured |
|---|---|---|---|
| Sample | 2.9–4.3 GFLOP, by rank | 22–33 ms | 45 ms at low rank |
| Inspect, 4 classes | 2.1 GFLOP | 16 ms | 35 ms |
| Reference checks | 1.1 GFLOP | 9 ms | 14 ms |

All times are single benchmark runs on a machine whose cores were all busy, so they are approximate.

| Change | Before | After |
|---|---|---|
| Warp by byte permutation over a nine-row window, with gathers only for points outside it | sample 62 ms | 38 ms |
| Texture spectrum: one inverse DCT and 32 more normals for each image (a cost, paid for accuracy) | sample 38 ms | 81 ms |
| Latents from the pool of normals, together with a recycled output buffer | sample 81 ms | 45 ms |
| Pixel histograms in byte counters held in registers | inspect 68 ms | 40 ms |
| Prefetching the next strip in that kernel | inspect 41 ms | 35 ms |

Validators compute no per-row distances: those need no private data, so they run once, in the inspector.

## Without AVX-512

Most hospitals have only AVX2. There, a batch cost 81 ms to sample, 44 ms to inspect and 20 ms at each of six validators, so the validators were half of it. Times are medians of five alternating runs on a simulated site of 20,000 scans, with AVX-512 disabled. Rows marked * are single runs while the core's other thread was busy, which doubles every time.

| Change | Before | After |
|---|---|---|
| Validators sum pixels and apply the classifier as 16-bit filters, and transform only about 1,000 rows | validator 19.7 ms | 3.8 ms |
| The same with ten classes | validator 21.1 ms | 7.8 ms |
| The last vector of a tile overlaps its neighbor instead of being masked* | sample 161 ms, inspect 86 ms | 160 ms, 84 ms |
| One gather for four corners, from a table of vertical pairs* | sample 160 ms | 145 ms |
| Prefetching the output row* | sample 145 ms | 140 ms |
| Those three together | sample 81 ms | 70 ms |
| Suspects reordered in place instead of copied, with the new group score and content hash | inspect 44 ms | 46 ms |
| A loop over tiles inside the kernel (`899fa22`, removed) | sample 70.0 ms | 69.9 ms |

A batch went from 243 to 139 ms. Samples kept their digests on three generators and both instruction sets.

Class means and the classifier are linear, so they never needed each row's DCT: `class_appearance` and `label_disagreement` agree with the old code to 0.0001. Only variances come from the sample, which moved `class_pattern` and `swapped_classes` by up to 4%. The old code took pixel variances from 64 evenly spaced rows, which a publisher could choose; the sample is now seeded by the validator's reference.

We kept the unmasked kernels although they gain little on this processor, because masked stores are slow on Zen 3; we could not measure that. The profile charged 10% of sampling to the Go loop around the kernels, which was a wrong lead. Sampling stays at about twice its AVX2 roofline (2 billion multiply-adds, 34 ms). A separable warp or a fast DCT would halve the arithmetic, but would round differently, and a stored generator must keep its bytes.

**Left.** A fit of 200,000 scans takes 27 CPU-seconds, a third of it in gonum's eigendecomposition. It is off the per-batch path, so the library stays.
