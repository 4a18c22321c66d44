# Restoring the ledger after losing a majority

Superseded by [a restore without an open phase](offline-restore.md).

## Problem

A restored ledger has forgotten charges, release IDs and versions. If it simply went on, it would issue
version N twice, and garbage collection would delete every newer batch as an orphan.

## Options

These were weighed by argument; only the last was built.

| Option | Why not |
|---|---|
| Compare with the storage nodes, and take a new pool ID on any difference | At 30,000 releases a day every backup differs. Each restore would break all citations and discard batches that still exist. |
| Mirror the whole Raft log to the storage nodes | It would keep the scores too, but doubles the ledger's traffic and disk for a rare event. |
| Wait for every site before resuming | One hospital that is offline, or lies, would hold the other 59. |
| Copy the pool log and the layouts back from the storage nodes, and gate each site separately | Chosen |

Storage nodes already mirror both logs to serve pinned reads, and serve no batch that their mirror lacks.
So the longest mirror covers every batch that anyone has read. Its entries also give the accepted release
IDs and their generators' costs. A site's other charges matter only when it publishes, so only that site
waits for them.

## Details that would have broken a promise

- A release that is pending in the backup may have been rejected since. Screening it again could accept
  it, so it is rejected, and the files of forgotten releases cannot be registered again.
- `latest` is refused until the ledger has caught up; otherwise versions would shrink.
- A new pool ID is an entry of the pool log, and its key derives from the exchange's secret. Had it been
  configuration, a storage node that missed the change would sign new versions under the old ID. The
  coordinator's checkpoint cache needed the ID in its key for the same reason.
- Only a signed checkpoint counts as evidence of a lost version, so no member can force a new ID.
- The audit trail marks recovered batches, and verification reports their number instead of passing them silently.

## Trial

With 3 coordinator, 3 storage and 7 site processes, we took a backup at version 2, published to version 8,
and deleted all three ledgers. After `restore` and `resume`, version 8 was pulled by a reader that had
verified version 5 before, and a repeated release ID returned its first outcome. Sites were still refused
afterwards, because they reconciled charges only every 30 s. They now do so when the directory shows a restore.

## Not recovered

Suspensions are [recovered from the storage nodes](privacy-review.md). Members, caps and tables added after the backup must be repeated by the operator. Storage
nodes hold a copy of the directory, so most of them could be recovered the same way.
