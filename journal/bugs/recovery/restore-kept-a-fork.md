# A restore kept a forked or outdated ledger

**Found by** the independent check of 0.5.0 (a model), area recovery.

**Symptom.** After old disks had elected a leader, `restore --force-quorum` replayed no archive. An accepted batch or a
lowered cap vanished, and one version had two contents.

**Cause.** The restore compared only term and index, both of which a fork can exceed.

**Fix.** The restore stores the checksums of the last 65,536 entries of the log that it discards, and replays any
archive whose end is not among them. The checksum of the last entry alone would not do, because two histories can have
equal empty entries, so a position also names its last command. `resume` also compares the root of each catalog with
the ledger.

**Cost.** Two optional fields in an archive position, and up to 0.6 MB for each restore on the restored disk.

**Test.** `TestRestoreReplaysAnArchiveThatAForkHasOutgrown`, and `TestRestoreSchedules` with its planted bugs.
