# Scans in fixed point

**Problem.** With AVX2, a site spent about 115 ms on a batch of 20,000 scans, and a reader 120. Half of both was float products, and a sixth was the warp's gather.
[Earlier work](scan-kernels.md) had to keep each stored generator's bytes, and had reached that design's limit.

**Decision.** A new generator format (2) and the voted view draw with bytes and 16-bit integers. Generators of format 1, raw tables, and views of formats 1 to 3 keep
their code and their rows. The two generator formats have the same fields.

| Step | Before | Now | Instructions an image, counted |
|---|---|---|---|
| Loadings | Float products | Byte products, with latent values in sixteenths. A large loading is repeated. | 6,500; 2,700 |
| Texture | A float inverse DCT | The record decoder's integer one, into bytes | 4,900; 2,400 |
| Warp | A product for the coordinates, and a gather | One pass for each axis, which shuffles a window of 16 bytes | 11,600; 2,900 |
| Forward DCT | Float products | Folded along both axes, in 16 bits | 4,900; 2,100 |

Images are drawn transposed, so the two passes need one transposition. They equal the bilinear warp to first order, which is also how a pose's warp is inverted.
A shift is clamped at 4 to 11 pixels. The view no longer takes its warps from a pool of 512.

The limit is about 20 ms for a site: 13,000 instructions an image, at four a cycle and 3.2 GHz.

| With AVX2, three runs | Time over the earlier code's |
|---|---|
| Sample and encode | 0.38, 0.44, 0.41 |
| Render the voted view | 0.59, 0.61, 0.58 |

Both builds ran at once on one processor of a loaded Zen 5. The steps were not timed one by one.

**Quality.** From the same random words and without texture, the pixels of a generator of simulated scans differ by 1.2 gray levels in root mean square.
Those of three public sets differ by 0.8 to 3.6, and by up to 6.4 at epsilon 0.1, probably through their larger warps. The mean difference stays under 0.07.
Accuracy in percent is the mean of three fits, for a small and a deep network:

| Data | Before | After |
|---|---|---|
| MNIST | 96.0; 97.0 | 95.9; 96.9 |
| PneumoniaMNIST | 80.8; 78.0 | 81.3; 77.4 |

The attacks on the view were not evaluated again, beyond its tests.

**The cluster.** `main_job_scans` at `3ac9f4b2`, on 32 Zen 3 processors with seed 4421 and 15 s at each rate, in three runs. It includes the faster inspection.
Every batch was accepted, readers got their whole demand, and there was no violation. Release 0.6.0 did not run beside it.

| Offered a minute | p99, ms | CPU ms a batch | Of which sites | Busy cores |
|---|---|---|---|---|
| 4,500 | 308, 214, 213 | 207, 188, 182 | 81, 76, 75 | 16 to 18 |
| 6,000 | 540, 338, 372 | 179, 182, 173 | 78, 78, 76 | 19 to 20 |

**What stands in the way.** No kernel takes more than an eighth of sampling. In rendering, the student's float hidden layer takes a fifth.
Holding 16 images in the lanes would remove every shuffle, but its planes of 25 kB leave the first-level cache, so it was not built.
