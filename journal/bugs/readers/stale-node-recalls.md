# A stale storage node hid a recall

Found by the independent check of 0.5.0 (a model), in the clients.

**Symptom.** With one of five nodes cut off or removed, 9 of 40 pulls of an earlier version read recalled rows silently.

**Cause.** The client took the list of recalls from any node that had the pinned version.

**Fix.** Opening a view first calls `get-latest`, and sends that version as `min_log_size`. A node that lacks it refuses.
If no leader answers in 2 s, the client reads on, and logs that a recent recall may be unreported.

**Rejected.** A node's own lagging flag is set only after a timeout, and a recall can fall before that.

**Cost.** One more call for each opened view, and 2 s while no leader answers.

**Test.** `TestNodeThatIsCutOffHidesNoRecall`.
