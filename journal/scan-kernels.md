# Vector kernels for scans

**Problem.** The prototypes took about 1.3 s of CPU for a batch of 20,000 scans: 520–640 ms to sample, and 82–103 ms at each validator. The targets were 60 ms to sample, 60 ms to inspect and 20 ms at a validator.

**Decision.** One family of avo-generated matrix kernels serves the DCT, the warps, the scatter matrices and the distances. The kernels do not pack their operands and mask their last vector, so a 12×28×28 product reaches 128 GFLOP/s, as large ones do (78–138). The research measured 3 GFLOP/s for plain Go, 6–7 for gonum and 40–69 for Go's experimental intrinsics (prototype figures).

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

**Left.** A fit of 200,000 scans takes 27 CPU-seconds, a third of it in gonum's eigendecomposition. It is off the per-batch path, so the library stays.
