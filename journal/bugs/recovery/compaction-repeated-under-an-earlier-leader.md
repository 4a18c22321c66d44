# An archive downloaded snapshots without end from a leader of 0.5.0

**Found by** an independent tester (a model).

**Symptom.** During a rolling upgrade, a storage node whose compaction was due downloaded 45 snapshots in 16 s.

**Cause.** The compaction learned only after the download that the leader lacks `get-archive-frame`.

**Fix.** It calls that route first, and waits ten minutes if the leader lacks it.

**Test.** `TestCompactionDownloadsNoSnapshotFromALeaderOfRelease050`.
