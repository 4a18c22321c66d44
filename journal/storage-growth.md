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

## Publish latency during a change

The target is a p99 at peak that at most doubles. `bench/evaluation/storage_growth.py latency` publishes 500 batches a minute, a tenth
of them scans, to 15 nodes on one machine of 32 cores and one disk. The pool has 1,500 files, so a change takes 3 s, and is repeated
for a whole phase of 25 s. That counts each change's one-time costs far more often than a real pool would. A phase has about 185 lab
publishes, so its p99 is the second slowest.

Lab p50 and p99 in ms, one run a row on an otherwise idle machine:

| Version | No change | Replace | Add | Rebuild |
|---|---|---|---|---|
| Before | 55, 78 | 123, 409 | 99, 244 | 61, 104 |
| 32 files for each ledger command, not 4; two at a time while sites publish (`6cea781`) | 55, 80 | 100, 321 | 109, 264 | 57, 115 |
| Fits stay on their node (`33604e9`); fewer heartbeats (`ed0b97c`); other work on latency | 34, 58 | 54, 253 | 56, 3,916 | 37, 111 |
| The same, while the processors waited 949 s for the host | 31, 46 | 58, 284 | 181, 444 | 133, 1,680 |
| The final code, with the corrected evaluation, on another machine | 45, 86 | 79, 232 | 64, 166 | 43, 100 |

**The target is missed** for a replacement, at 2.7 times. An addition meets it in the last run alone, at 1.9 times.

- **Wrong guess: that moving shards was the load.** Pacing it changed little. A profile showed about 3 cores for the moves, and 10 to 16 for
  consensus fits. A table's node was its position on a ring, modulo the node count, so every change moved every table to a node without
  cached votes. Rendezvous hashing moves a table only if its node leaves or the new one ranks first.
- **A fit on a new node still misses the target while it runs.** In the third row, all 16 lab publishes over 140 ms of the replacements
  fell within 4 s, while two fits ran and the machine was 77% busy. A lower priority for fits would cost view lag, and was not tried here.
- **The 3.9 s are probably the evaluation's.** Acknowledgements stayed at 30 ms, and the stall began when the last of the 15 original nodes
  was removed. A reader looks up the addresses again after 3 to 4 s without an answer. One other publish of that phase took over 140 ms. The
  evaluation now keeps some original nodes, and the stall did not recur.
- **Heartbeats** between all pairs were 1,050 calls a second, and are 350. Their gain was not measured alone.
