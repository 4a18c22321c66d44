# A node on a full disk opened no view if its pool index was behind its log

**Found by** a rare failure of `TestStorageNodesServeAfterARestartOnFullDisks`, and a review (a model) of that path.

**Symptom.** A pinned pull failed with "this node's disk is full".

**Cause.** The pool index follows the log every 200 ms. A stop or a full disk in that interval left it behind, and every
query first had to save its extension.

**Fix.** On a full disk, a query reads the extension from the update that is then discarded. Two related fixes: a query
is refused until the index covers its `min_log_size`, since it could omit a recall. A client waits at most 15 s for such
a node, where it used its whole deadline, and then logs that it may miss a recent recall.

**Cost.** Such queries run one at a time, and each indexes up to 16,384 entries again. Versions beyond those are refused.

**Tests.** `TestFullDiskServesEntriesThatThePoolIndexLacks`, `TestQueryIsRefusedUntilMinLogSizeIsIndexed`,
`TestPinnedViewStopsWaitingForTheLatestRecallsBeforeItsDeadline`.
