# Segments that disappear, and files that cannot be rebuilt

## Problem

1. A node whose active segment was deleted kept appending to the unlinked file. Its index still
   listed every shard, so it reported full redundancy. Two such nodes and two wiped ones lost 16 of 16 files.
2. After more failures than a minority, one unrecoverable file blocked `remove-node` forever,
   even after its recall, and nothing named it.

## Missing segments

| Option | Outcome |
|---|---|
| Rely on the scrub | It finds the loss, but days later in a large pool, and its repair went into the unlinked file. |
| Watch the directory with inotify | Linux only, and blind to what happens while the node is stopped. |
| **Record each segment's size in the index; check the open file before and after each write** | Covers deletion, truncation and replacement by an older copy, running or stopped. It costs two `stat` calls for each group of writes, and one for each segment every 5 s. |

The check after the sync alone was not enough: a write behind a truncation makes a sparse file of
the expected size. The size must be checked before the write.

## Unrecoverable files

| Option | Outcome |
|---|---|
| A tombstone layout without nodes | Irreversible. Four nodes that start on unmounted disks would make the exchange forget models that pinned versions need. Dropped before it was built. |
| An operator command for each file | Rejected and calibration files have no name that an operator knows, and would each need it. |
| **Move the layout to the new epoch unchanged** | Nothing is deleted, and a returning disk makes the file readable again. |

A node skips a file only after a majority of its holders, and all that remain members, have answered
that too few shards are intact. An unrecalled batch of the pool is never skipped: status and
`remove-node` name it with the recall command, so the operator decides.
