# Sampling a chain

The limit was the CPU time of what the chain replaces: the network, the transport and the label model of a generator, and the network and
label model of a view. Times are for 20,000 simulated lab rows on one core of a loaded AMD EPYC, and include the label model.

| Sampler | Generator | Commit |
|---|---|---|
| The network and the transport | 4.0 ms | |
| Row by row: each cell adds its table entry to the later nodes, with an AVX2 kernel, and Go draws the next cell | 12.0 ms | c724caff |
| Across rows: 64 rows at a time, with 16-bit products and tables of noise | 5.1 ms | |
| The same with VNNI, scalar loads in place of a gather, and no copy of the codes | See below | 51ede663 |

The first design followed a C prototype that took 4.8 ms. In Go the scalar draws cost 5 ms, the missing cells 1.8 ms, and the entries,
a megabyte in all, 2.9 ms. Faster draws alone could at best have reached the old time, so the layout changed: a node is a sum over pairs of
16-bit features, for 64 rows whose features stay in the first-level cache.

Final medians of 101 alternating calls, in three runs:

| | Before | Chain |
|---|---|---|
| Sample | 4.8, 4.8, 5.2 ms (fastest 3.8) | 5.1, 5.0, 5.4 ms (fastest 3.6) |
| Render | 13.0, 12.8, 14.4 ms | 6.8, 6.8, 7.4 ms |

So rendering takes half as long, and sampling about 5% longer. A generator has 0.45 MB in place of 6.8.

- **No random number for each cell.** A table holds 65,536 quantiles in a fixed random order, and a group of rows reads 64 adjacent ones from
  a random offset. Each row gets exactly that distribution, independently in every node. `TestRowsAreUncorrelated` checks lags and the variance
  of a count. The price is that a probability below about 1e-5 becomes 0.
- **The tables come from `math.Log`,** which may differ in its last bit between processors. A test shows that no quantile is within 1e-7 of a
  rounding boundary.
- **A wrong guess:** that the latency of the VNNI addition limited the sums. Eight accumulators in place of four changed nothing measurable.
- **Not built:** AVX-512 for the draws and lookups, which take as long as the sums.

## Bytes and 16-bit lanes

With AVX2 that sampler took 1.1 to 1.2 times as long as 0.6.0's, and AVX-512 kernels did not help the hospitals that lack them. A profile gave
44% to the sums, 13% to the draws and 6% to the lookups; the rest was calls and the label model.

**The limit.** A lab row has 2,790 terms, each a pair of features in one node. Two multipliers of 16 byte pairs take 0.55 ms for a batch at
3.2 GHz. Three loads a cell take 0.2 ms, the draws 0.1, and the label model's two vector loads a cell 0.25: **1.1 ms,** or twice that when both threads of a core sample.

**The design.** Features and weights are bytes, and everything after them has 16 bits.

- A weight is a multiple of 1/128. That adds an error of 0.02 to the last columns' locations, whose noise is 0.9.
- `Compile` divides a node into blocks that cannot overflow for any codes, and halves an effect that exceeds one. Blocks add with saturation.
  They are stored, so the format does not depend on the rule that chose them.
- A scale is a quadratic that is squared four times, with no shift by a variable.
- A table gives the code of each 1/1024 of the latent axis. It replaces a table of pairs of levels and a comparison. The price: a cut point is rounded to that step,
  which changes the share of a central level of 255 by about 2% of itself (computed). The errors do not accumulate.
- A group has 128 rows. Noise offsets still come from ChaCha8 under the site's secret.

One set of kernels now serves every processor, since it is as fast as the AVX-512 kernels that it replaces.

CPU time over 0.6.0's, with AVX2. The builds ran at once on one processor of a loaded Zen 5, with eight generators in turn; each cell has three runs.

| Step | Sample | Render |
|---|---|---|
| Before | 1.08 to 1.15 | 0.65, from [an earlier series](batch-kernels.md#readers) |
| Bytes and 16-bit lanes | 0.79 to 0.84 | 0.41 to 0.46 |
| The view's pair terms in bytes | | 0.30 to 0.32 |
| Prefetching a column's noise and output | 0.74 to 0.79 | |

On a Zen 3 with all 32 processors sampling, the median process took **5.0, 4.0 and 3.9 ms,** against 7.2, 6.3 and 6.4 for 0.6.0: 0.61 to 0.69.
Alone on a Zen 5 core, the fastest call took 1.3 ms for the chain and 0.4 for the label model.

**The view's pair terms** were a third of rendering. Over half of their weights are zero, and the largest is 0.014. `CoarsenPairs` rounds them as far as changes
a logit by 1/256 in root mean square, which the shift bounds ignore as they do the other roundings. The same block kernel then skips the zeros. Models of 0.6.0,
and dense ones, keep the earlier kernel.

**Python** now gets a table's codes, shuffles those, and converts a minibatch at a time. In isolation, the shuffle of a batch's features fell from 1.0–1.3 ms to 0.4 with the transposition,
and the socket carries a third of the bytes. The conversion takes 0.7 to 1.0 ms, now in the training thread.

| Reader, three runs | CPU ms | 0.6.0 | Ratio |
|---|---|---|---|
| `pool pull` | 6.9, 7.5, 6.4 | 19.0, 19.2, 13.9 | 0.36 to 0.46 |
| `PoolDataset` | 6.4, 9.7, 9.0 | 19.4, 18.4, 21.7 | 0.33 to 0.53 |

**Quality,** as means of three splits at epsilon 1. The later build also has other changes of the label model.

| Table | Pairs' error, before; after | AUC, before; after |
|---|---|---|
| Adult | 0.0349; 0.0367 | 0.908; 0.909 |
| Adult, twelve further fits | 0.0368; 0.0360 | |
| Sepsis, per patient | 0.0640; 0.0640 | 0.763; 0.757 |
| BRFSS | 0.0066; 0.0068 | 0.844; 0.843 |

- **A wrong guess:** that Adult's first result came from the rounded weights. Eight times finer ones gave 0.0364, and more fits reversed the order.
- **Another:** that half the multiplications would halve the sums' time. A byte product cannot take its unsigned operand from memory, so a term has three
  instructions where it had two, and two threads share the decoder.
- **Prefetching the code tables** gave back the gain of the other prefetches.
- **Not built:** a table of each cell's contribution to all later nodes needs 3.1 cycles a cell against 2.7. Pairing the fifth features of two columns would save 3%.

**What stands in the way of half of 0.6.0's time:** the sums are 33% of a sample, the lookups 21% and the site's label model 29%. The last two probably wait for the
second-level cache, since their tables have 0.6 MB in use. The next step is a smaller model, such as 15 components of the label in place of 31, and that needs an evaluation.
