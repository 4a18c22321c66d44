# Every archive stopped following the ledger at the same time

**Found by** an independent tester (a model), as a lead from the code.

**Symptom.** An archive made no poll while it downloaded a snapshot or verified its file. All nodes reach 1 GiB of
commands together, and after 3 s the leader acknowledged commands that no archive held.

**Cause.** One goroutine polled, scrubbed and downloaded.

**Fix.** Both run beside the polls. A new snapshot goes to a second file, which replaces the first once it has caught
up. It catches up through `get-archive-frame`, because a poll from its position could confirm a ledger that lacks the
first file's end.

**Cost.** One new route. Under a leader of 0.5.0, an archive keeps growing until the leader is upgraded.

**Test.** `TestArchiveSyncsCommandsWhileItDownloadsASnapshot`, `TestArchiveSyncsCommandsDuringAScrub`.
