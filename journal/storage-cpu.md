# The storage nodes' CPU time for one batch

This supersedes the coder and the sync interval of [shard compression](shard-compression.md).

## Problem

Storage nodes cost 29 to 33 ms of a lab batch, as much as before the redesign. The target for the alliance, 40 ms, leaves them 16.

## Profile and roofline

`perf record -e cpu-clock -g` on the five nodes, kernel included, for 6 s of `main_job_labs`. Each sample counts for the first
job in its stack. The machine had other load, so every figure is perhaps a sixth too high. One run each: before at 12,000 a
minute, and after at 18,000, which also spreads the fixed costs more thinly.

| Job | Before, ms | After | Floor | The floor is |
|---|---|---|---|---|
| Inspection and summary (separate work) | 12.5 | 9.1 | | |
| Compression | 3.4 | 0.9 | 0.4 | 570,000 symbols at 6.6 instructions |
| Scheduler, stack growth, garbage collection | 3.3 | 2.1 | 0.5 | About 30 wakeups; there were 175 context switches, and are 100 |
| Shards: TLS, kernel, copies | 2.3 | 2.0 | 1.4 | 0.8 MB, encrypted and decrypted at 2.7 GB/s, and four copies |
| Shards: writes, syncs, index | 1.9 | 1.2 | 0.4 | One copy and one direct write of 1 MB |
| Panels | 2.0 | 1.6 | 0.8 | Six summaries and six signatures |
| HTTP, `check-upload`, the upload's body | 2.0 | 1.5 | 0.5 | 0.7 MB |
| Validation and Parquet | 1.3 | 0.8 | 0.2 | One pass |
| SHA-256 | 1.0 | 1.1 | 0.8 | The upload and the file, 1.3 MB |
| Scrub | 1.0 | 0.6 | 0 | |
| Catalog, readers' queries, fits, the rest | 2.5 | 1.6 | 0.5 | |
| **All but the inspection** | **20.7** | **13.5** | **5.5** | |

About 0.8 ms of each column is a start-up cost in so short a window: page faults while the file cache fills, and the scrub's
first burst. No job is now more than 1.6 ms above its floor.

**The target is missed.** A last profile, later in a run at 16,000 a minute and at a load average near 70, had 18.5 ms, of which 7.4
were the inspection. The run's own figure, which has its start-up and the fits too, was 21.2 ms, against 36.2 in the first.

## Each change by itself

`go test ./internal/storage -run '^$' -bench StoreFile -benchtime 1200x -writers 10` on four cores: CPU ms to compress, code, send
and sync one file. Three alternating runs at a load average near 100; each row includes those above it.

| Change | CPU ms | Shard bytes |
|---|---|---|
| None | 7.8, 7.3, 7.4 | 1.05 MB |
| Each generator's Huffman codes are kept; dictionaries are compressed once; bitmaps are differences (`80adc0a`) | 5.3, 4.5, 5.2 | 1.02 MB |
| 10 ms between syncs, not 5 (`b62f2a8`) | 4.6, 4.2, 5.1 | |
| Idle goroutines are reused (`3b0579c`) | 4.6, 4.0, 5.1 | |
| Page headers without reflection, and a BMI2 kernel for Huffman streams (`192d190`) | 4.1, 4.3, 4.1 | |

- **Most of the compression was not coding.** Of 3.4 ms, 1.5 counted symbols and built 70 tables, and 0.6 compressed the same
  57 kB of dictionaries again. A generator's batches have one distribution, so its codes are derived once, in 5 ms. They cover
  every symbol, so no batch can fail. The library's encoder counts symbols even for a given table, so the streams are written
  here. The library still decodes them, and checks each new code.
- **Wrong guess: that the first file would always be typical.** A test's small calibration batch left its generator
  uncompressed for good. A run twice as large as the sample now replaces the code.
- **Tests that are ordered together are missing together.** XOR with the previous column's bitmap halves the bitmaps' entropy,
  from 47 to 24 kB; searching all earlier columns would gain another 0.5. One site's files went from 417 to 402 kB, after the cost of
  complete codes. This needed format version 2. Files that arrive during an upgrade, before cluster version 3, stay uncompressed.
- **The sync interval and the goroutines are within this benchmark's noise.** In the profiles, commits fell from 1.1 to 0.6 ms, partly
  through the higher rate, and stack growth from 0.43 to 0.11. A shard waits 2.5 ms longer on average, on a loaded node only.
- **The kernel** took the compression of a cached file from 1.0 to 0.77 ms, together with the headers.
- **Frames** are encoded into a pooled buffer. Each validator's copy of a summary had been allocated and then copied twice more,
  which took 0.28 ms in the profile. The gain was not measured alone.
- **Validation** skips a column in which every byte is a code: 0.21 to 0.12 ms.
- **The scrub** reads with direct I/O, and slows down after any recent upload, not only under a queue of them: 1.0 to 0.6 ms.

## Not taken

| Option | Outcome |
|---|---|
| Transparent huge pages for the heap | Tried on two of five nodes in one run. Their page faults cost three times as much, and nothing else changed. |
| k = 3 on five nodes, acknowledged by all five | A third fewer bytes, and it would still survive any minority. But nothing would be left for a corrupt shard, and every write would wait for the slowest node. Not built. |
| Both SHA-256 streams interleaved in one kernel | At most 0.4 ms by the instructions' timings, for hand-written cryptography. Not built. |
| One writer goroutine for each stream, with callbacks | About 13 of 100 context switches, for a rewrite of the timeouts and the window. Not built. |

## Scans

A scan batch cost the nodes 153 ms at 2,400 a minute: 86 for the inspection and summary, 26 to decode the compact records, and 41
for 2.3 MB of upload, 4.5 MB of shards and the fixed costs.

The decoder made two small float products for each image, through the general routine. Its sums are integers, so one AVX2 kernel
now multiplies 16-bit pairs, and computes each half of a row and column once, by the basis's symmetry (`ddad3df`). The pixels are the
same. An image takes 0.85 µs in place of 2.0, on a busy core.

No gain shows in the whole batch yet. A second profile had 194 ms, with the decoder at 18 and the inspection at 118. HTTP, which had not
changed, also rose by half, so other load on the machine is the likely cause. The two runs were not alternated.
