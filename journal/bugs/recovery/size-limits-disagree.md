# The ledger accepted records that no snapshot or tile could carry

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** A table of 33 revisions of 1 MiB made every backup and snapshot "damaged". By reading, a model of 2,000 sites
exceeded the 2 MiB of a request, and so did the tile with its leaf, which would have ended all sealing.

**Cause.** Five limits were set independently, in five packages.

**Fix.** `protocol/sizes.go` derives them from each other: 64 MiB for a frame, 8 MiB for `register-model`, and 32 MiB for `store-tile` and
`restore-tile`. Nothing that is written changes, so an affected alliance recovers by the upgrade, and its backups open.

**Tests.** `TestLargestRecordFitsABackupAndACopy`, `TestLargestModelFitsItsRequestAndItsTile` and
`TestTileWithTheLeafOfALargeModelIsStored`.
