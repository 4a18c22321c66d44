# A repeated restore discarded the archive for which it was demanded

**Found by** an independent tester (a model).

**Symptom.** A removed storage node returned before `resume` with the only copy of two commands. The second restore
replayed its archive, then replaced that by an archive of the first restore, and reported success.

**Cause.** Any archive of a later epoch outranked the restored state, even that of a restore which was never resumed.

**Fix.** Until it is resumed, a restored state carries the position that it began from, and so do its archives and
backups. An archive beyond that position replaces it, and the restore remembers what it has superseded.

**Cost.** One record in the ledger. The operator repeats the commands of the first restore, as `resume` says.

**Test.** `TestRepeatedRestoreKeepsAnArchiveThatReturnedBeforeResume`.
