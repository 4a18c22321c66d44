# Shards on disk: packed segments with a disposable index

## Problem

The baseline kept a file for each shard: create, write, sync, rename, sync the directory. In a profile
of 0.5 MB publishes this took 5.5 ms of CPU for each batch, nearly half of it in `openat`, allocating
inodes. At 110 million batches it would also need 110 million inodes on each node.

## Options

Five stores on one disk, 20 writers, real syncs, three alternating runs (`BenchmarkPut`; ext4 without
a journal on a virtual disk, on a busy machine):

| Design | 0.3 MB shards: MB/s | CPU ms each | 7.85 MB shards: MB/s | CPU ms each |
|---|---|---|---|---|
| A file for each shard (`baseline`) | 799, 506, 713 | 0.82, 1.33, 1.43 | 1,748, 1,753, 2,648 | 18.6, 13.0, 5.5 |
| **Segments, group commit** | **1,070, 1,401, 1,314** | **0.35, 0.30, 0.32** | **2,060, 1,859, 2,454** | **7.5, 8.3, 5.4** |
| The same with `O_DIRECT` (`7fc6f75`) | 1,126, 1,108, 1,281 | 0.25, 0.25, 0.23 | 1,344, 1,665, 1,637 | 3.3, 3.2, 3.4 |

Packing gives lab shards 1.8 times the throughput at a quarter of the CPU time. For scans the
throughput is the same.

**Wrong guess.** One `dd` run had shown 1.2 GB/s direct against 0.27 GB/s buffered, so direct writes
were expected to win. They save CPU time, but lost a quarter of the throughput on scans, and would
send the first read of every new shard to the disk. New batches are the ones that get read.

**Direct I/O returned for shards above 1 MiB.** Those had since been evicted after each use, so the second
argument no longer applied to them. In two alternating pairs of the whole scan workload at 1,000 a minute,
storage nodes used 434 and 434 CPU ms a batch buffered, and 432 and 401 direct; system time fell from about
3.2 to 2.6 processors. It did not cure the stalls, which was the hope: see `one-machine-throughput.md`.

## Design

- **The segments are the truth.** A write is acknowledged after one `fdatasync` of the segment. The
  Pebble index is updated afterwards, unsynced, together with the position up to which it is complete.
  One routine serves a crash, an old index and a lost index: scan from that position.
- **Holes, not compaction.** Garbage is rare (duplicates, failed attempts, re-encoded files), and
  records are block-aligned, so deleting is one `fallocate` call and no live byte ever moves.
- **A segment is never reopened,** and a failed write or sync closes it, so no later sync can
  acknowledge blocks that an earlier one dropped.

Two hazards were found while reasoning about recovery:

- After a corrupt header, the scan looks for the next header inside a payload that a hospital chose.
  A forged header could claim the following records, and collecting it would punch them out. So a
  header names its own offset and its segment, whose ID has 32 random bits.
- A late write and a repair can store one shard twice. With "last record wins", a torn second copy
  would replace an acknowledged one. So a duplicate replaces only a record that fails its digest.

## An index that may be lost, but not wrong

The shard index and the catalog can both be rebuilt, so any corruption empties them, with the process
running. Pebble needed two additions:

- It can take a corrupt manifest or log record for a truncated end, and then open an old state plus
  newer updates, with a gap between. Each update therefore deletes its predecessor's marker key and
  writes its own. A gap leaves two markers, which the next open detects.
- It treats a failed log write as fatal, so a full disk would stop reads too. Its file system wrapper
  now waits for space.
