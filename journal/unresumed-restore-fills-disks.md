# Re-encoding fills the disks until a restore is resumed

**Found by** an independent tester (a model). Release 0.5.0 has the bug too.

**Symptom.** After the `remove-node` of a restore's step 3, five nodes with 2 MiB of shards each went from 400 to 63 MiB free in
a minute. After `resume`, a publish got `storage_full`, and the space returned in 14 s. Degraded files have the same effect.

**Cause.** `replaceLayouts` checks only that the catalog reaches a leader. A restored ledger refuses `ReplaceLayouts` and
`AbortAttempts`, so each pass writes new shards of the same files, and none is collected.

**Still open.** Re-encoding could wait while the directory has `IsRestoring`.

**Test.** `TestUnresumedRestoreAccumulatesNoShards` is expected to fail.
