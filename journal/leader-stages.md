# What bounds the leader

On 40 machines, the [time table](time-table.md) had the leader at 50,000 to 60,000 releases a minute, with commits of 0.2 to 0.5 s and
no stage that looked full. The target is 200,000 on 8 cores with 2,000 sites. **It is missed:** the benchmark reaches about 130,000.

## Method

`BenchmarkPipeline` runs five coordinators as processes of 8 threads, on real disks. Its own process has 15 real archives and catalogs, and
plays the nodes' calls, their readers, and 2,000 sites, a tenth of which veto. Scores are signed during the run, because they cover the
sequence. `cirrus_commit_stage_seconds` times each stage, in production too.

```console
$ go test ./internal/coordinator -run '^$' -bench Pipeline -benchtime 1x -sites 2000 -rates 100000,200000,300000 -phase 7s
```

Three alternating runs on a quiet machine of 32 AMD EPYC processors without AVX-512, and one disk. One run of the old build timed out. The first
run of the new build lost 88 s to other guests, and the others at most 16. The new build lacks the last two rows of the next table.

| | Offered | Before | After |
|---|---|---|---|
| Releases a minute | 200,000 | 86,093, 93,400 | 105,500, 130,741, 136,899 |
| | 300,000 | 83,276, 92,081 | 101,267, 128,341, 125,864 |
| Start to readable, p50; p99, ms | 100,000 | 2,388; 2,800 and 1,123; 1,693 | 284; 514, 205; 348 and 212; 394 |
| Registration, p50, ms | 100,000 | 484, 368 | 64, 41, 42 |
| Waiting for a block; Raft and apply; archives and hashes, ms | 100,000 | 157; 85; 50 | 11; 14; 9 |
| | 200,000 | 154; 81; 47 | 54; 53; 28 |
| The applying goroutine: applying; waiting for signatures | 200,000 | 61%; 19% | 61%; 5% |
| CPU ms a release: leader; each follower | 200,000 | 3.2; 2.05 | 2.3; 0.96 |
| kB that the leader sends for a release | 200,000 | 65 | 28 |

The last five rows are of the last pair. Raft's four copies are 15 of those 28 kB, and do not depend on the storage nodes.

## The causes

They were changed together, so only the microbenchmarks give a change's own gain.

| Cause | Evidence | Change |
|---|---|---|
| After a site trains, each upload check derived the table's policy from all members, until the next registration | 42% of the leader's profile, and the applying goroutine waited for the lock of the decoded records | The check reuses a policy for a second. That cache has no lock, and the store's has 64. |
| The leader dropped the state hash of a follower that was ahead of it | Read in the code | [Queued](follower-relays.md) |
| Every replica verified every signature, one block at a time | Half of a follower's profile | The leader verifies each call before it joins a block, on half of its threads, and marks the entry with the directory's revision. A replica verifies only if the revision has changed since, so every outcome is the same. The audit still verifies all. |
| The library's field arithmetic | 25.8 µs a signature without AVX-512 | One kernel of 64-bit words for a whole addition: 15.6 µs. The equation is unchanged. |
| Scores were added to their panel in the serial apply | | In the prefetch, from the panel that it expects: 226 µs a release became 185 (one pair, busy machine) |
| Each poll of an archive put a log entry into the cache of the state | Read in the code | Entries bypass it |
| **Ten blocks of 30 releases could wait for their commit.** The limit counted estimated bytes, of which a release with vetoes has 8 kB. | That is 60,000 a minute at 0.3 s, and the wait for a block was the longest stage | Sixteen blocks of 90. Not measured on a quiet machine. |
| Compactions copied records that are about to be deleted | 8% of the leader on 40 machines | A larger base level. Not measured on a quiet machine. |

Wrong guess: that the prefetch was the bound. The apply waited for it a fifth of the time.

Not built: batch verification, which accepts other signatures and saves little, since each key is used once in a batch; and trusting the storage
node's verification, which would save the leader a quarter, but let one faulty node put an invalid signature into the audit trail for good.

## What stands in the way

- **The leader's 2.3 ms a release are 7.7 cores at 200,000.** Signatures are a quarter, CBOR a sixth, the apply an eighth, and the rest is flat.
- **The serial apply takes 0.27 ms under load,** which allows 220,000 on that machine.
- **One machine cannot show the target.** The benchmark's process costs 5.2 ms a release, so 200,000 need 38 cores. At 130,000, the coordinators
  alone wrote 400 MB/s to the one disk, and the benchmark's limit of 1,500 open releases was reached too.
- **With 60 sites on one machine,** the five coordinators took 5.4 ms a batch at 20,000 a minute (one run, busy machine), against 5.3 before and an aim of 2.5.
  A block then has seven releases, so its fixed cost and cold caches dominate. Longer intervals would trade latency for it.

## Long histories

Twelve GB held 10 million releases on one coordinator and one storage node: 132 bytes a release for the ledger, 166 for the archive, 483 for the catalog and
360 for tiles. So **110 million were not tested.** On a busy machine, five new clients opened a random version and found a batch of its published view in 20 to 40 ms. A killed
coordinator served again after 0.27 s, and a storage node after 1.6 s. At 400,000 releases both restarts took 0.31 s. The storage node verifies its whole
archive, so it would need about 15 s at 110 million. The preload itself had failed since the epoch change, because it founded the alliance without storage nodes.

A status of a sealed release reads two tiles, and a site's releases are spread over all of them. A second cache keeps tiles without their
scores, for about 300,000 releases.
On a busy machine, one run served 2,064 statuses a second without it (44,000 releases), and one 10,795 with it (35,000).
Beyond the cache's size, a random status still loads a tile.
