# Each publish that was refused for the quota added a record to the ledger

The independent check of 0.5.0 (a model) found this in its recovery area. With less than one batch of quota left, 500 refusals added
8,400 bytes.

**Cause.** The batch was refused only after its shards were written. Collecting them aborts the attempt, and the ledger
keeps that record so that no delayed registration can commit deleted shards.

**Fix.** When under 256 MiB of a quota are left, the leader tells the node how much, and the node refuses a larger file
before it writes.

**Still open.** An upload that is abandoned after its shards are written leaves the same record. Deleting records safely
needs an expiry in every attempt, and so a change of every path that commits a layout; that was not attempted.

**Cost.** Near its quota, each upload of a site takes one linearizable read.

**Tests.** `TestBatchAboveTheQuotaIsRefusedBeforeItsShardsAreWritten`; `TestRecordsOfAbortedAttemptsAreDeleted` is an
expected failure.
