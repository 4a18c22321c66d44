# Rendering at the reader, and Python over the Go client

## Problem

A storage node rendered every consensus file, and no reader could verify one. Python had its own failover, proofs, saved
state and recall rules. It had disagreed with Go three times, last on which node to ask for a file.

## What a file costs a storage node

Python, shuffled, from the table of 11 million lab batches. The node's idle CPU time is subtracted.

| Reader | CPU ms | Bytes sent |
|---|---|---|
| Release 0.3.0, 250 files | 16.0 | 771,000 |
| Renders one file for each batch, 1,000 files | 0.65 | 1,300 |
| Renders `row_count` rows, 1,000 files | 0.003 | 0 |

The seed of a batch's file is a hash of the batch's digest, so the reader still fetches that entry and its proof. A seed from
the position would cost nothing, but clients of 0.3.0 ask nodes for a file by digest, and would get other rows for the same
version. Drawn rows are new, so they use the position.

## Options for Python

| Option | Outcome |
|---|---|
| A second renderer in NumPy, with conformance vectors | Five model formats twice, bit for bit. Not built. |
| A shared library | An earlier prototype hung after `fork` in 3 of 3 tries. |
| A child process on pipes | A read returns at most a pipe's buffer, and each return waits for the interpreter lock. A fork needs its own child. Not built. |
| **A child process on a loopback socket** | Chosen. `MSG_WAITALL` takes a batch in one call, each thread has a connection, and forks share the child, its model and its rendered batches. A pair of secrets keeps other users out. |

The child exits when its input closes, so it outlives neither a killed job nor its last fork. Requests carry all their
context, so a new child can continue after a crash. A build from a git URL now needs Go; a wheel does not.

## Steps

CPU time for one batch of 20,000 rows, on a machine with a load average near 100, where equal runs differ by a third.

| Change | Gain |
|---|---|
| An AVX2 kernel for the table model's sums, which looks up 32 rows with one shuffle | The sums fell from 37% of a render to 3%. Three alternating pairs of renders: 43, 20 and 34 ms against 29, 15 and 17. |
| Reusing a window's memory once no tensor refers to it | None measurable: Python's system time for scans was 28, 28 and 34 ms without, and 23, 36 and 23 with. It held 100 MiB more. Removed; see "Reuse the memory of shuffle windows", `026554e`. |

The guess behind the second was that page faults made up Python's system time. The Go program's own computing is three
quarters of all CPU time for both tables, so shared memory in place of the socket was not built either.

## The order of an epoch

The old order permuted all batches, and a resume needs the rows before any position in that order. That takes a listing.

| Option | Outcome |
|---|---|
| A computed permutation of batches | Batches differ in size, so a rank cannot find its first row. |
| A computed permutation of equal chunks of rows | After one batch of an odd size, every chunk spans two batches, and each is rendered twice. |
| **256 segments, read cyclically from random offsets, one batch of each in a round** | Chosen. The rows before a round are 256 differences of running totals. |

Each round is a stratified sample of the history. With one segment for each batch, this is the old order. So views of up to
256 batches keep their order, and a checkpoint of 0.3.0 resumes exactly, with no second algorithm. On an alliance that
0.3.0 wrote, the old and the new client gave the same rows in the same order, for both views of labs and scans.

## Loader speed

The target was twice the rate of Hugging Face `datasets` in its fastest format for labs, and its rate for scans.
[The last section](#figures-that-the-manual-gave-for-040) has each run. The outcome depends on what `datasets` is given:

| `datasets` reads, with hand-written conversion and shuffling | Labs, idle machine | Scans, load average above 150 |
|---|---|---|
| The Parquet files, which was the earlier comparison | 3.1 to 3.6 times | 0.6 to 0.8 |
| The same columns in its Arrow files | 1.3 to 1.5 | 0.5 to 0.7 |
| Arrow files of finished tensors | 0.34 to 0.45 | 0.06 to 0.1 |

So labs meet the target only against Parquet, and scans miss it. The run on the idle machine timed out before it reached
the scans. Finished tensors need one copy of each row, which no renderer can match.

On the idle machine, release 0.3.0 read labs at 0.85 to 1.1 million rows a second with an empty cache, and 1.8 to 2.5 million
with a warm one, against 2.6 to 4.0 million now. It read scans at 0.2 to 0.3 million cold, but at 2.8 to 4.0 million warm.
That is the cost of this design: later epochs of scans are rendered again, several times slower than they were read
from disk. A disk cache of rendered scans would restore it, at 16 MB a batch and with a checksum in place of the log's digest.
It was not built.

## Figures that the manual gave for 0.4.0

`make benchmark-first-rows PROFILE=ada` times a new client. These figures are for a lab table on one storage node, on a
32-core AMD EPYC virtual machine with a load average above 110.

| From the start of a job | 64 batches | 11 million batches |
|---|---|---|
| Go: the latest version, its card and a random consensus file; medians of 3 runs | 57 to 61 ms | 59 to 65 ms |
| Python: the first shuffled minibatch; 5 runs | 0.23 to 0.31 s | 0.29 to 0.33 s |
| Python: memory beyond the imports, with `cirrus-reader` | 153 to 174 MiB | 143 to 158 MiB |

A shuffled consensus file then costs a storage node 0.65 CPU ms and 1.3 kB, for its log entry. With `row_count`, it
costs nothing. A scan job holds two windows of 126 MB, and needs about 500 MiB in all.

`make benchmark-loader PROFILE=ada` times one epoch of shuffled minibatches of 256, in a new process on 4 cores. The
client starts with an empty cache. Hugging Face `datasets` 5.0.1 reads the same rows from prepared local files.
Cells are thousands of rows a second: the median and range of three alternating runs.
The 256 lab batches were timed on an otherwise idle
machine, and the 32 scan batches at a load average above 150.

| Loader | Labs | Scans |
|---|---|---|
| `PoolDataset` | 3,645 (2,578 to 4,047) | 191 (148 to 236) |
| `datasets`, streaming the Parquet files, with custom conversion and shuffling | 1,135 (826 to 1,182) | 251 (250 to 288) |
| `datasets`, the same columns in its Arrow files, with that code | 2,673 (2,024 to 2,714) | 316 (300 to 340) |
| `datasets`, Arrow files of finished tensors, with its `shuffle()` and `torch` format | 45 (25 to 45) | 31 (25 to 34) |
| `datasets`, those files, with custom shuffling | 9,035 (7,688 to 9,056) | 2,224 (2,087 to 3,455) |

The client renders every epoch again. If that limits a job of many epochs, give it more cores, or keep the tensors.
