# `restore-files` skipped corrupt files

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** With shards overwritten in place, the command restored nothing and exited 0.

**Cause.** It counted present shards, and only a read or the scrub finds corruption.

**Fix.** The node reads shards until it has verified enough for the file. That can outlast the caller's idle timeout on a
slow link, so it sends an interim response each second.

**Cost.** Each run, a repeat too, reads the stored size of the backup's files once from the storage nodes, and each
restored file once more.

**Test.** `TestRestoreFilesReplacesShardsWhoseCorruptionIsUndetected`, `TestLongCallReportsProgressBeforeItsResponse`.
