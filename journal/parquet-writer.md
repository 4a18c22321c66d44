# Parquet files written from dictionary indexes

Partly superseded: its rejection of a compact scan encoding, by [compact-scans](compact-scans.md).

## Problem

The storage node writes each batch as Parquet, and at least six validators decode it. With
parquet-go that is 16–29 ms to encode and 2.6–3.2 ms for each decode (prototype figures): 32–48 ms
of the 190 ms that one batch may cost at 10,000 a minute on 32 cores. The library hashes every value
to rebuild a dictionary that the schema already defines. Its footer also names the library version,
so an upgrade would change the digest of every rendered view.

## Options

| Option | Encode | Decode | Note |
|---|---|---|---|
| parquet-go writer (prototype) | 16–29 ms | 2.6–3.2 ms; 0.8–1.0 for indexes only | |
| arrow-go (prototype) | 28–31 ms | 6–12 ms | 27 MB larger binary |
| zstd pages (prototype) | | | 0–5% smaller |
| Pages written directly, in Go (`5e90b83`) | 1.95, 2.13, 2.32 ms | 1.49, 2.06, 2.26 ms | The library supplies only the Thrift structs |
| + codes validated eight at a time | unchanged | 1.30, 1.68, 1.65 ms | |
| **+ AVX-512 and BMI2 kernels** (`79336fd`) | **0.35, 0.33, 0.33 ms** | **0.41, 0.40, 0.43 ms** | |

The last three rows are alternating runs of `BenchmarkFile` on one core of a busy machine, for 20,000
rows of 35 columns with 30% of the cells missing at random, the worst case for branches.

The dictionary of a column is the schema's whole grid, so a code is its dictionary index. What remains
is that Parquet omits null cells: the codes must be compacted and a bitmap built. Even without
branches, Go spends about 2 ns a cell on that. `VPCOMPRESSB` and `VPEXPANDB` do 64 cells at once, and
their mask is the bitmap. `PEXT` and `PDEP` pack eight codes.

Hashing the 0.6 MB file takes about 0.5 ms, so the codec now costs less than the digest check that
precedes it, and further work would not show.

## Checks

pyarrow, DuckDB and Polars returned identical rows for 24 files: every bit width, 1 and 20,001 rows,
none, some and all cells missing, with and without probabilities. The tests compare every value with
parquet-go's reader, and pin one digest. That pin has already fired once, when the schema's grid
changed, which is exactly the kind of change that would alter a pinned view.

## Compact scan encoding: rejected

A scan batch crosses TLS about nine times before any reader sees it, so compressing the pixels looked
attractive. Built in `d2bf2df`, and measured on 20,000 generated images at ε = 1 (CPU time, three runs):

| Encoding | Size, PneumoniaMNIST / Medical MNIST | Encode | Decode |
|---|---|---|---|
| **Raw pixels** | 100% | 1.3 ms | 1.1 ms |
| zstd, entropy coding forced | 92% / 88% | 23–55 ms | 12–13 ms |
| Difference from the pixel above, then zstd | 78% / 76% | 29–53 ms | 19–29 ms |

One transfer of 15.7 MB costs about 37 ms at both ends together, digest included (scaled from 1.2 ms
for 0.5 MB). Saving 23% of that is 8.5 ms, against 19–29 ms to decode.
The predicted form is also not Parquet, so readers would need raw files anyway.

The balance differs on a slow link: at 100 Mbit/s, 23% is 0.29 s of a 1.26 s transfer. If hospital
bandwidth becomes the limit, this belongs in a negotiated `Content-Encoding`, not in the stored file.
