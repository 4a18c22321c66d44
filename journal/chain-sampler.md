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
