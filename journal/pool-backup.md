# Backing up the pool

No command saved the batches, so the loss of most storage disks lost the pool. The design is for 110 million batches.

## Which files, and in which order

| Source of the list | Why not, or why |
|---|---|
| The layouts, by revision | One cursor for every file, but a migration replaces every layout. The next increment would copy the pool again, or need an index of 110 million digests. |
| The pool log alone | Rejected and pending batches would be lost files after a restore: nodes would never be ready until the operator abandoned them. |
| **The ledger's own append-only sequences** | The pool log, the releases without a version, and the five kinds of tiles. An increment is one range of each. |

The list comes from the downloaded snapshot and its tiles, not from calls to the exchange. It is thus consistent across a
failover, and the verification lists the same files offline. The needed keys go to a temporary Pebble database.

- A **recalled** batch is copied, because versions before the recall contain it.
- A **pending** batch is copied, and again if it is accepted later. If the ledger survives, it keeps its panel. Under a new
  pool ID it is rejected, as before, because the lost ledger may have rejected it.
- An **abandoned** file that is unreadable gets a record without content. If its shards return, [the next backup adds it](bugs/recovery/returned-file-is-never-copied.md).
- An abandoned **tile** at first failed every later backup, and the guide's own recovery abandons tiles. One of leaves or hashes is now
  rebuilt from a catalog and checked against its digest, so `restore-files` also returns it to the exchange. One of releases or events
  only hides the rejected and pending batches that it names. One of layouts cannot be rebuilt byte for byte, because a catalog
  omits replaced layouts, and a backup without it restores nothing. So the leader commits a new tile in its place.
- Any other unreadable file fails the backup. A backup with holes would hide an outage.

A pack is named by the digest of its list of files, and ranges are divided deterministically. A repeated run therefore finds
the packs of a killed one without any saved progress, and two runs need no lock. Of concurrent runs, the one with the highest version
applies; at first the random part of their IDs decided. The manifest keeps the frontier of the Merkle
tree, so an increment hashes only new entries, and still proves that the exchange extends the backup.

## Restoring

Writing into stopped nodes would make each node read the whole backup, and could not use a ledger that has survived. So the
operator sends each file once to a running node. Packs hold the stored, compressed bytes and coding is deterministic, so the node
recomputes the committed shards and checks them against the layout: no ledger command, no decompression. Only a file that is
abandoned, migrating, compressed anew, or has a holder down gets a new layout. The tiles from which catalogs are copied go first,
through the leader, one command each.

## The library

minio-go 7.4.1. From its source: the credentials file provider runs `credential_process` and contacts the sign-on service, the default
transport uses a proxy from the environment, and an Amazon endpoint is replaced by the region's dual-stack host. So the keys are
parsed here, and the transport has no proxy and refuses any other host. It follows no redirect.

## Measurements

`tools/measure-backup`, with 3 coordinators, 5 storage nodes and the backup on one virtual disk, and a cold page cache. "Disk" is a
direct sequential write of as many bytes, after each run. A restore's rate counts its shards, 2.5 times the backup's bytes. In MB/s:

| Machine and pool | Backup / disk | Share | Restore / disk | Share |
|---|---|---|---|---|
| 32 idle cores, 4,024 files of labs, 1.6 GB | 630/1,579, 745/1,685, 848/2,064 | 40 to 44% | Failed; see below | |
| 32 idle cores, 163 files of scans, 365 MB | 700/4,084, 805/4,510, 806/4,495 | 17 to 18% | 1,654/2,023, 1,098/2,198, 1,175/2,304 | 50 to 82% |
| Overloaded, 3 cores a process, 2,355 files | 295/1,328 | 22% | 1,149/680 | 169% |
| The same, 4,231 files | 270/455 | 59% | 822/400 | 205% |

The goal of 60% is missed for backups. One disk both reads and writes here, and the runs last 0.5 to 6 s. A backup also
decompresses and hashes each file: verification, which does only that, ran at 0.7 to 1.7 GB/s on 32 cores, and at 0.5 GB/s on 3.
The check stays, because no later run copies a file again. A restore first did the same, and wrote 518 to 618 MB/s of shards on the
overloaded machine. An increment without new files takes 0.1 to 0.2 s.

The three failed restores lost their error messages. The tool deletes every catalog but keeps the ledger, and a tile that is sealed
after the backup then blocks the catalogs. With a wait for sealing, the same workload was restored on the other machine. The failure
was later reproduced, with a backup at version 732 of 2,476; with one catalog of five, the same restore succeeded.

At 3,000 batches a minute, 21 full backups in a row changed the accepted rate from 2,984 to 2,980, and the p99 latency from 106 to
134 ms (one run each).

### Less work for each byte

An export shared the connection for small calls, whose window is 128 kB, and each pack was copied into the page cache. Each pack now has its own connection, direct writes, and a buffer that is allocated once,
and up to 32 are in progress. The changes were not measured alone. 6,000 lab files (2.4 GB) from nodes on `tmpfs` to a disk, on 14 cores of an overloaded machine:

| Build | Backup, MB/s | The disk before it | CPU s: nodes; command | Restore to `tmpfs`, MB/s of files |
|---|---|---|---|---|
| Before, while profiled | 432, 456 | 775, 1,200 | 20; 20 | 376 |
| After | 561, 564, 582 | 997, 768, 1,200 | 15; 15 | 508 |

That is 49 to 73% of the disk, so **the goal of 60% is still missed** in two of three runs. The processors limit it: decompressing and hashing each file is over half of the command's time. The restore
was limited by the nodes' processors too, and its code has not changed.

### On an idle machine

32 idle cores, with the nodes and the backup on one virtual disk, three rounds on each pool. In MB/s:

| Commit and pool | Backup / disk | Restore, as shards / disk | Verification |
|---|---|---|---|
| `fc88f1c8`, 6,000 lab files, 2.4 GB | 1,129/552, 1,059/2,371, 1,022/1,760 | 1,300/426, 1,509/356, 1,373/546 | 2,035 to 2,117 |
| `94380070`, another machine, 15,000 files, 5.9 GB | 1,264/2,874, 1,272/2,415, 1,314/2,011 | 1,795/2,165, 1,591/1,123, 1,626/1,688 | 1,855 to 2,844 |

The restore meets the goal, and the backup misses it in four of six rounds. The disk's own rate varies eightfold, and is lowest after many writes, so the
shares above 100% only say that the probe came second. Against the best rate of each machine, a restore reaches 55 to 64%, and a backup 43 to 48%. A backup
also reads as many bytes from that disk as it writes, which the probe does not. Two separate disks were not available.

## What does not scale yet

- Each run copies the whole ledger: 954 MB at 11 million releases, and about 9.5 GB at 110 million. Its indexes are keyed by
  digest, so no chunk of a snapshot repeats. The archives' commands since the last snapshot could be copied instead.
- The manifest and the listing of the packs grow by one entry for each 32 MiB, in memory too.
- No run had more than a few thousand files.
- If the ledger survives, but every catalog and a tile newer than the backup are lost, no catalog can be rebuilt. The ledger must
  then be restored from the backup too, under a new pool ID.
