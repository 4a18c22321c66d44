# Adding a node rewrote every file until the node ran

**Found by** the independent check of 0.5.0 (a model), in storage.

**Symptom.** Between `add-node` and the new node's start, five nodes with 34 MiB of shards wrote 24 MiB.

**Cause.** A move needed every added node's confirmation, and otherwise fell back to a rewrite.

**Fix.** The move commits without that shard if the other holders make the quorum, and the node repairs it when it starts.
A node that was a target in an earlier epoch must still confirm, since it may hold another slot's shard of the same attempt.
So a second membership change, during the first one's migration and before the node runs, still rewrites files.

**Rejected.** Waiting for the node: a migration must proceed with one node down.

**Cost.** Such a file is assembled twice, for the new shard's digest and for its repair.

**Test.** `TestAddingANodeBeforeItRunsRewritesNoFile`.
