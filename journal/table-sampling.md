# Sampling a table

At 10,000 batches a minute, each millisecond for a batch costs a sixth of a core. The prototype took 11 to 62 ms, scanning cumulative tables with ChaCha8.

A simulated lab row takes 168 draws, one for each stage of each column, with 719 parent values. A batch is 3.4 million table lookups. At an estimated 2 cycles for each gathered element, the floor is about 2 ms.

The table has the median time of 61 batches, in three alternating runs on one core. The machine's load average was 150, hence the spread.

| Step | Generator of 0.15 MB | 0.5 MB | 6 MB |
|---|---|---|---|
| Alias tables and xoshiro128++, one variable at a time, in Go | 17, 24, 25 ms | 30, 44, 40 ms | 45, 40, 41 ms |
| AVX2: eight rows for each gather | 4.4, 2.2, 4.0 | 5.9, 3.6, 5.3 | 8.3, 14.3, 7.2 |
| Read each table sequentially first | 3.1, 4.5, 3.5 | 3.8, 8.2, 2.6 | 4.2, 7.7, 3.2 |
| Fastest single batch | 1.9 | 2.3 | 2.6 |

The sequential read halves the time for a hospital-sized generator, whose gathers otherwise miss the cache. It has no measurable effect on small ones.

An entry packs value, alias and a 16-bit threshold into four bytes, so a draw needs one random word and one lookup. All arithmetic is in integers, so the Go fallback gives identical rows.

Not built:

- Stratified sampling lowers the prototype's two-way error on Adult by 0.0025, but makes rows dependent, and the screens test for independence.
- AVX-512 and merged stages, at first; see below.

## Fewer and cheaper draws

The label model and the transport added about 4 ms, so the network was measured again: 300 alternating batches of a
hospital-sized generator, on a machine with a load average above 100.

| Change | Own effect | Commit |
|---|---|---|
| Merge a bin into the code that is its only use, up to 128 KiB a table | 169 → 131 draws a row; 168 → 101 for 20,000 patients. Only new generators. | 0fc1846 |
| AVX-512 with gathers, 64 rows for each parent | 4.01 → 3.59 ms | 1cae711, "Add an AVX-512 kernel for draws" |
| The same with scalar loads of the entries | 3.42 → 2.80 ms (fastest 2.58) | 7d996db |

AVX-512 had been expected to gain little, which held as long as it used gathers: on this processor three scalar instructions for each
element are faster. The time fell by less than the draws, since the merged ones had few parents and small tables. All kernels
give the same bytes, and a test holds a generator of release 0.3.0 with the digest of its sample.
