# Backups never copied a file that returned after its abandonment

**Found by** a design review of 0.7.0 (a model). A pack recorded the file as abandoned, and every later backup reused it.

**Fix.** The manifest lists each pack's abandoned files, and each backup asks for them again. If one has returned, it
writes a new pack of the old records and the returned ones. Copying the whole pack again would drop any file that the
exchange has lost since. An incomplete pack's name ends in `-without-COUNT`, so no object of an earlier backup changes.

**Cost.** One failed read for each abandoned file in each backup. Release 0.7.0 does not find the incomplete packs of a newer
backup. Its own manifests list no abandoned files, and finding them would read every pack, so those packs stay incomplete.

**Test.** `TestPoolBackupCopiesAFileThatReturnsAfterItsAbandonment`.
