# Re-encoding fills the disks until a restore is resumed

**Found by** an independent tester (a model). Release 0.5.0 has the bug too.

**Symptom.** After the `remove-node` of a restore's step 3, five nodes with 2 MiB of shards each went from 400 to 63 MiB free in
a minute. After `resume`, a publish got `storage_full`, and the space returned in 14 s. Degraded files have the same effect.

**Cause.** `replaceLayouts` checks only that the catalog reaches a leader. A restored ledger refuses `ReplaceLayouts` and
`AbortAttempts`, so each pass writes new shards of the same files, and none is collected.

A fit had the same mistake: after a suspension during the restore, each retry stored a model that the ledger refused.

**Fix.** While the directory has `IsRestoring`, a plan allows no re-encoding, and a fit stores no model. Repairs continue, and
no longer wait for re-encoding. No step of a restore needs re-encoding: the ledger never committed it, and `remove-node`
returns before the drain. On real processes, a node lost 3 MiB in 30 s, down from 486, and the drain followed `resume`.

**Cost.** None.

**Tests.** `TestUnresumedRestoreAccumulatesNoShards`, `TestUnresumedRestoreAccumulatesNoModelShards`.
