# One member could take a shared resource from the others

The independent check of 0.5.0 (a model) found these by reading the code and the documents.

## Validators took the readers' window

Six validators with four downloads each left all readers one transfer, because validators never wait and their whole weight
counted. Now at most half of the window counts. **Cost:** up to 8 readers, not 1, share the link with a burst of honest validators.
A ticket can still be used repeatedly until it expires, so colluders get their TCP share of the link.
**Test:** `TestColludingValidatorsLeaveReadersAShareOfTheWindow`.

## Random reads took the leader's tile loads and cache

All loads shared one queue and one LRU order. A member now has two loads in that queue at most, and a repeated upload counts
against its site, not the storage node. The cache evicts from the member that loaded most of it. **Cost:** a member alone has two
loads at once, not four, and its own random lookups stay slow. **Tests:** `TestReadsOfSealedReleasesLeaveASlotForAnAuditExport`,
and `TestRandomReadsOfOneSiteLeaveOtherMembersTilesCached` with 2,000 empty tiles. Real processes were not tried at that size.

## One site could fill the disks

The default quota is 16 TiB, and the ledger does not know the disks. A node now refuses a site whose batches exceed nine times the
space that its next batch would leave. Two versions that used only the periodic reports of free space filled the test's small
disk, so a node measures its own. Its peers' reports still lag, which matters only if a tenth of a disk fills between two.
**Cost:** a site that publishes alone loses the last tenth, or a seventh with compressed files, while `alliance status` still
reports `publishing` as ok. Above 90%, each upload makes one more call to the leader. Six colluders can still take 98%.
**Test:** `TestOneSiteWithinTheDefaultQuotaCannotFillTheStorage`.

Two parts stay open, by argument; no deletion was built.

- `TestRejectedBatchIsCollected`: P2 covers every acknowledged batch, rejected ones too, and auditors can read them. Deleting one
  breaks that promise. Rejected batches count toward the limit above.
- `TestRecordsOfAbortedAttemptsAreDeleted`: the record is all that keeps a delayed registration from committing deleted shards.
  Attempts carry no expiry, so no age makes a deletion safe.

## The busiest site's releases starved in an overload

Each pending release deferred the next by 4 s without a limit: the longest wait was 87 s in a simulation of 90 s, and 245 s in one of
five minutes. The deferral now ends at 40 s. Three seeds at each of the two lengths:

| Limit | Longest wait, s | Median, s | Refusals of quiet sites |
|---|---|---|---|
| None | 245 | 1.6 to 1.7 | 0 |
| **40 s** | 42 | 1.6 to 1.9 | 0 |
| 32 s | 35 | 1.9 to 2.5 | 0 |
| 24 s | 28 | 5.2 to 7.6 | 0 |

This bounds overtaking. Validators that need over 20 s for the admitted backlog can still delay a verdict for a minute.
Only the simulation shows the bug: with real processes on slow links, the backlog drained within 3 s with and without the limit.
**Test:** `TestNoAdmittedReleaseWaitsAMinuteInAnOverload`.

## A reader stalled once its storage nodes were gone

It asked the coordinators only after a timer of 3 to 4 s, even if every connection was refused. It now asks after three failures,
or one at every node, and at most once a second. The growth evaluation removes the oldest nodes again. A long poll at a node that is
cut off silently still waits for its timeout. **Tests:** `TestRefusedConnectionsStartALookupWithoutATimer` and
`TestReaderFindsReplacedStorageNodesWithinTwoSeconds`.
