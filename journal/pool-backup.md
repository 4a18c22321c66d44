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
- An **abandoned** file that is unreadable gets a record without content. If its shards return, delete that pack.
- Any other unreadable file fails the backup. A backup with holes would hide an outage.

A pack is named by the digest of its list of files, and ranges are divided deterministically. A repeated run therefore finds
the packs of a killed one without any saved progress, and two runs need no lock. The manifest keeps the frontier of the Merkle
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

See `tools/measure-backup`.

## What does not scale yet

- Each run copies the whole ledger: 954 MB at 11 million releases, and about 9.5 GB at 110 million. Its indexes are keyed by
  digest, so no chunk of a snapshot repeats. The archives' commands since the last snapshot could be copied instead.
- The manifest and the listing of the packs grow by one entry for each 32 MiB, in memory too.
- No run had more than a few thousand files.
