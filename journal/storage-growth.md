# Changing the storage membership without rewriting the pool

## Problem

Each membership change re-encoded every file. With 15 nodes, replacing one wrote 15.7 times a node's
share, and adding a 16th 14.1 times. An empty node downloaded k shards for each one that it stored. Each
start walked all layouts and all shards. Nothing warned of a full disk, and full nodes could not take
the writes that would have freed their space.

Stripes must stay as wide as the cluster, or a file would not survive every minority. So the usual
remedy, placement groups that move between nodes, does not apply.

## Options

| Option | Written for a 16th node | Outcome |
|---|---|---|
| Re-encode with the new k | 14.1 shares | Frees an eighth of each old node. Kept for when space is low. |
| **Keep k, and add one parity shard** | 1.26 shares | Row i of the Vandermonde-derived matrix depends only on i and k, so the other shards stay valid. The code checks their digests each time. |
| Commit the new layout first, and let the node repair itself | 1 share | The layout needs the new shard's digest, which needs the file. Dropped. |
| One mapping of old to new nodes for each epoch, with no entry for each file | 1 share | Nothing would record that a file's shards are durable before the old node leaves. Dropped. |

A removed node leaves a vacant slot, which the next added node takes. A replacement by `add-node` and
`remove-node` thus writes 1.34 shares. The excess over 1 is index and ledger traffic, which weighs
more in this pool of 181 MB a node than in a real one.

Keeping k adds no capacity for old files, so they are re-encoded once space is low, or when the normal k
is over 1.5 times theirs. Growing from 5 to 15 nodes by parity shards alone would store 7.5 bytes for each byte.

## What went wrong

- **"Low" was first a fifth of the file system.** The first measurement wrote 2.15 and 14.25 shares,
  because other data had filled the test disk to 81%. It is now relative to the node's own shards.
- **Moved shards share their attempt ID with the old layout.** A delayed write for an earlier
  membership could thus overwrite a shard with another slot's. A write now never replaces a different shard; only
  a repair does, after it has verified its shard against the committed layout.
- **A narrow layout looked degraded,** which would have triggered the re-encoding that it avoids. The
  layout now records the node count for which its k was chosen.

## The other costs

| Cost | Change |
|---|---|
| An empty node received k shards for each one | A random peer computes the shard and sends only that. On one machine this cannot show: 4.9 s before, 4.6 to 6.3 s after. |
| The presence check walked all layouts at each start | Its position is stored in the shard index, so it is lost exactly when shards may be. |
| The search for orphans walked all shards before any collection | It is part of the scrub, at 5,000 shards a second. |
| A scrub under load took 99 days at 110 million batches, by arithmetic | Its rate is at least the stored bytes over half a week. |

Days until full come from the times in the pool log. Sampling free space would need state, and a repair
or a restart would distort it.
