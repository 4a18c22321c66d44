# A new leader answered with an older version

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** After a failover, `get-latest` returned version N - 1, although the old leader had returned N.

**Cause.** A read takes the earliest retained view that covers what the replica knows to be acknowledged. A new leader
applies its predecessor's entries in steps of 64 KiB, and retained a view after each. What it knew to be acknowledged
was the predecessor's last announcement, which may be behind what that one had disclosed.

**Fix.** A view is retained only if its last entry is of the current term. That covers all three readers of retained views:
`get-latest`, `get-catalog-changes` and `get-relayed-changes`. Until a view exists, they read the newest state, and wait for
its acknowledgment.

**Wrong guess.** Retaining only while `Status.IsLeader` would stop the followers' views, which feed the relays.

**Test.** `TestNewLeaderReadsNoViewBeforeItsOwnTerm`.
