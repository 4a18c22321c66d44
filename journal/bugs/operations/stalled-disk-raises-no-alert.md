# A stalled disk raised no alert

**Found by** a tester of 0.8.0 (a model).

**How it showed.** The node stayed online, and all its storage metrics vanished, so no rule held for 7 minutes.

**Cause.** Its status waited for a lock that a stalled write held, and the collector omitted a node without a status.

**Fix.** A stalled node skips that part of its status. A storage node without a status is exported as not writable, and the rule applies to online nodes, since an offline one has its own.

**Test.** `TestPageShowsOutagesAndNoStaleFigures` covers the metric. Only the tester's script, with a FUSE disk, covers the skip.
