# Sealing history into tiles

## Problem

Coordinators kept 1.5 kB for a release with 6 scores, and 2.8 kB with 16. At 11 million releases that is 16 to 29 GiB on
each coordinator, in each backup, and in each storage node's archive; a new coordinator needed 7 to 13 minutes. Nearly all
of it is in five sequences of numbered records: events, release records, leaves, Merkle hashes and layouts.

The hard part is not to write tiles. It is that the state machine has no network, and still reads old records: a repeated
release ID, a recall, a model's sources, and every replacement or abort of a layout.

## Options

Weighed by argument; only the chosen ones were built.

| Where a tile lives | |
|---|---|
| A copy on every storage node | Survives more, but is the archive's cost again, and needs its own repair, scrub and migration. |
| **An erasure-coded file outside the pool log** | Chosen. Storage needed two endpoints. The audit trail is now as durable as the batches, and no more. |

| How a command reads an old record | |
|---|---|
| Fetch the tile while applying | A replica would stall, or diverge, whenever storage is down. |
| A short stub of each record | A release's outcome has two digests, and a layout's checks need 30 bytes more, so it misses 150 bytes. Each kind needs a second code path, and a forgotten one reads "absent". |
| **Refuse the command, and let the leader attach the records that it reads** | Chosen. No command changed. A guard on the store turns any read of a sealed key into a refusal, so forgetting a case costs availability, not data. |
| The same for a model's sources | A model names the first 16 to 32 batches of every generator: 30,000 leaves and 12 MB at 1,000 sites. **So leaves alone have a stub**, of 16 bytes. |

Queries use a `kv.Reader` that falls through to tiles, so listing events, proofs and catalog changes have no new code.

The four indexes (release ID, content, recency, file) stay as they are. Shorter keys would save about 30 bytes, but a seal
would then write scattered keys, and a registration would look in two places. As it is, a seal deletes one contiguous range.

## Details that mattered

- **Tiles hold layouts, and a tile is found through its layout.** The layouts of tiles therefore stay in the ledger, and the
  leader sends one with each read. A test deletes every catalog at once.
- **A sealed layout may have been replaced since.** Filtering those out would make a catalog's call scan millions of stale
  records after a migration, and time out for good. They are sent, as they were to a node that followed the ledger.
- **The leader plans a tile from a snapshot, and the state moves on.** Each replica compares a checksum of the records that
  it is about to delete with the tile's. The leader also reads the tile back first.
- **A pending release only postpones sealing,** for 10 minutes. After that its two records stay in the ledger.
- **Records are 5 s old when sealed.** At 100,000 a minute a tile fills in under a second, and late scores, retries and
  catalogs would otherwise all need tiles.

## What went wrong

- **Three of 15 planted bugs survived at first.** The test compares a sealing ledger with one that keeps everything, and
  attached whatever a command lacked. So deleting a recall, the last model or a hash of the frontier changed no outcome: it
  only made every verdict wait for a tile. The test now forbids tiles of the pool log to commands.
- **Reading an uncommitted tile queued a repair** of its shard, which could never finish once the tile was collected. Found
  by reading the code. A node now repairs only layouts that its catalog has.
- **The way out of a lost majority of storage disks depended on tiles.** The operator recalls the lost batches and removes
  the dead nodes, but the recall read the release, and the migration read the layouts. A recall by ID now needs only the
  index, and layouts come from a node's catalog if their tile is lost.
- **Wrong guess: the copy to a new coordinator is bound by bytes.** It is bound by keys, four for each release. Writing
  them without a batch index or caches took 500,000 releases from 3.4 s to 2.0 s (one run each, on a busy machine).
- **A preloaded coordinator could not be copied.** An empty one replayed the Raft log, which lacked the preload, and stopped
  at the first state hash. The preload now discards the log.

## The preload

Applying the commands one after another took 280 µs a release on the busy machine, or 50 minutes for 11 million. Each chunk
of 4,096 releases now runs the real commands on a fork whose counters are advanced, and only the two hash chains are
computed in order. A signed history built this way passes `audit verify`.

The first attempt at 11 million ran out of its 11 minutes. The catalog's database had a 4 MB memtable and one compaction at a
time, which we suspected but did not confirm. With options for a bulk load, everything was ready in under 11 minutes.

## The pace after an upgrade

A cluster that sealed a signed backlog ran beside one that did not, at 3,000 publishes a minute. The machine had a load average
of 70 to 170, so only each pair compares, and each is one run.

| Pace | Median latency, sealing | Not sealing | p99, sealing | Not sealing |
|---|---|---|---|---|
| Sleep three times the computing time; about 55,000 records a second | 207 ms | 137 ms | 0.66 s | 0.37 s |
| 20,000 records a second, in tiles of 2,048 | 217 ms | 133 ms | 3.2 s | 1.7 s |
| **4,000 a second, or 1.5 times the new records** | 856 ms | 541 ms | 2.6 s | 1.8 s |

The ratio did not follow the pace. Either the saturated machine hides the gain, or the cost is not in the rate: a seal of
2,048 records is one command, and a starved core takes long over it. We kept the slowest pace, since an upgrade has no
deadline. It has not been measured on an idle machine. In steady state, `SealTile.apply` was under 0.2% of a coordinator's
samples, and the sealers under 0.8%.

Pebble returns the space without a manual compaction: after 2.7 GB of consecutive records were deleted, 0.5 GB remained 10 s
later. A ledger of 300,000 releases, in contrast, had not shrunk a minute after it was sealed.

## Results

[`cirrus-bench history`](../docs/reference/workloads.md#long-histories) ran `long_history_ceiling` three times at each size,
alternately, with 3 coordinators and 5 storage nodes on one idle 32-core AMD EPYC virtual machine. The checker found no
violation. The preload has no batch files, so the shard indexes were nearly empty.

| | 1 million releases | 11 million | Target | 110 million, computed |
|---|---|---|---|---|
| Accepted a minute, of 55,000 offered | 27,640, 29,800, 33,425 | **14,880**, 31,490, 31,500 | Within 5% | |
| p99 at 10,000 a minute | 118 to 127 ms | 110 to 135 ms | | |
| Restart of a storage node after `SIGKILL` | 1.1 to 1.2 s | 0.8 to 1.1 s | 10 s | The same |
| Restart of a coordinator | 0.9 to 1.0 s | 0.8 to 2.9 s | 10 s | The same |
| A coordinator with an empty disk | 4.5 to 5.0 s | 37 to 41 s | 60 s | **6 to 7 minutes** |
| A coordinator's disk, for each release | 132 bytes | 131 bytes | 150 | 14 GB in all |
| Backup without tiles | 89 MB, 3 to 4 s | 954 MB, 26 to 28 s | | 9.5 GB, 4.5 minutes |
| A storage node's archive and catalog | 0.17 and 0.53 GB | 1.8 and 5.8 GB | | 18 and 58 GB |

A backup also rereads its tiles, which was not timed. The slow run at 11 million is unexplained.
Readers' first batches had a p99 of 1.9 to 3.6 s at that size,
against 1.2 to 1.6 s. A coordinator also holds up to 256 MiB of Raft log, and deleted records until they are compacted.

The median rate at 11 million was 31,490 a minute,
against 29,800 at 1 million, but one of three runs reached only 14,880. Its nodes used less CPU time than in the others, and its
coordinator restarted three times slower, which suggests a stalled disk. Its logs were not kept, so that is a guess.

In the other two runs the storage nodes used 17 to 23% more CPU time from start to end than at 1 million, and the coordinators 27
to 41% more. That includes verifying the archives and the start of the daily scrub, which we did not separate. A profile at 4
million against 100,000 had the scrub at 8% of a coordinator, and applying commands within 8% of the smaller ledger's time.

## What still grows

- A coordinator's 130 bytes a release, and so the copy to a new one: 3.4 s for each million.
- Each storage node's catalog. An empty one is filled from tiles through the leader, and its fitter then reads the whole log once.
- A listing of a site's old releases reads up to two tiles for each.
