# A restore of tiles succeeded with a backup that lacked them

**Found by** a model, while it checked how the loss of every storage disk is reported.

**How it showed.** `restore-tiles` with an empty directory said that the tiles "were not checked", and exited with status 0.

**Cause.** A tile that the directory lacks may be newer than the backup, so its absence was never an error.

**Fix.** The command reads each such tile from the exchange, and fails if that has none either, after it has stored the others.

**Cost.** It downloads the tiles that are newer than the backup.

**Limit.** `restore --backup` and `resume` do not read the directory of tiles, so they succeed without it.

**Tests.** `TestRestoreOfTilesFailsOnlyIfAnAbsentTileIsUnreadable`, and the expected failure
`TestBackupFileWithoutItsTilesRestoresTheAuditTrail`.
