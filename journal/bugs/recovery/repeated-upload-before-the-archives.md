# A repeated upload disclosed a release that the archives lacked

**Found by** the history checker, in `scale_1000` on 40 machines ([time table](../../time-table.md)).

**Symptom.** P5: nine times, a publish returned "accepted in version N", and a later read of latest returned less than N. The three
that were traced were repeated publishes.

**Cause.** `check-upload` answered a repeat from the leader's applied state, without waiting for its acknowledgment. So a site could
learn of a registration or a verdict that an epoch change may undo. 0.6.0 has the same code. The checker could not see it while
`get-latest` waited for the newest state; [it now answers from the acknowledged one](../../ledger-pipeline.md#the-commit-path).

**Fix.** Every answer that needs a read index also waits for the acknowledgment, except a refusal by the backlog.

**Test.** `TestCheckUploadDisclosesNoReleaseThatTheArchivesLack`.
