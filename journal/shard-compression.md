# The storage write path: bytes, syncs and calls

Partly superseded: its coder and sync interval, by [storage-cpu](storage-cpu.md).

## Roofline

A lab file has 618 kB, and five nodes store 2.5 times that. At 30,000 batches a minute, that is 773 MB/s
on a machine whose disk sustains 360 to 650, so the disk is the limit before the processors are. The
entropy of the file's columns is 395 kB, which gives a floor of 0.99 MB a batch, or 494 MB/s. Writing
only k + f shards would save another fifth, but every write would then wait for its slowest node.

The processor floor is about 3 ms: 1.7 to move four shards through TLS, 0.5 to write five, and coding.

## Coding

One 618,461-byte file from a generator at ε = 1; CPU ms on one core of a busy machine.

| Option | Bytes | Encode | Decode |
|---|---|---|---|
| zstd on the file, with or without forced entropy coding | 507,928 | 2.0 | |
| **Unpack each column's indexes, Huffman-code them, and zstd for the rest** | **418,169** | 2.3 | 1.3 |
| Code the batch, and write the Parquet file again at each read | Not built | | |

The third would tie every stored file to the exact bytes of one Parquet writer, which changed in this very
release. The chosen container copies byte ranges that it does not understand, so it is lossless for any file.
Two larger files of another table shrink by 36%. zstd alone gains little, because 5- to 7-bit values straddle its bytes.

**Compact scans: rejected** (built in `9b87bbe`, "Entropy-code compact scan files"). One Huffman table for each of a
record's 112 bytes saved 27% on simulated scans, but only 12%, 11% and 16% on PneumoniaMNIST, Medical MNIST and
Fashion-MNIST, for 13 ms at each write and 9 ms at each read. The simulator alone would have misled us.

## Each change by itself

`go test ./internal/storage -run '^$' -bench StoreFile -benchtime 1000x`: five nodes in one process on four
cores, 40 writers. Three alternating runs at a load average near 100, so only CPU time is compared.

| Change | CPU ms a file, all nodes | Shard bytes |
|---|---|---|
| None | 9.0, 10.9, 11.7 | 1.55 MB |
| Direct I/O for every shard | 6.1, 6.7, 6.8 | 1.55 MB |
| One stream to each node, in place of four HTTP requests | 8.7, 8.0, 10.9 | 1.55 MB |
| At least 5 ms between a node's syncs | 10.4, 9.8, 9.9 | 1.55 MB |
| Coding | 10.5, 9.8, 10.4 | **1.05 MB** |
| All but coding | 5.2, 5.5, 4.7 | 1.55 MB |
| **All** | **8.0, 7.8, 7.5** | **1.05 MB** |

- **Direct I/O** had [lost before](shard-store.md), in a test of the store alone. Here
  it is the largest gain. Its price is that a shard's first read comes from the disk; the node that took the
  upload serves new files from memory.
- **The stream** saved 1.5 ms in each of three runs on top of direct I/O and coding (9.7 to 8.3), and halved the
  allocations. It also passes a shard to TLS without a copy. Shards above 1 MiB keep their own request, so that they
  delay no others.
- **The sync interval** is within the noise by itself, because the busy disk already grouped ten shards a sync. In
  the stream's series it saved a further 0.7 ms in each run. It bounds a node at 200 syncs a second, where each
  shard had its own; an idle node does not wait.
- **Coding costs 2.6 ms net** once the other changes have made bytes cheap. We keep it, because the disk is the
  tighter limit, and the saving lasts as long as the pool. A fifth of its time builds 60 Huffman tables, and another
  fifth compresses dictionaries that are equal in every file of a table; neither was optimized.
