# `resume` revokes the key that `invite --new-key` admitted during the restore

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A restore without archives lost an operator's join, and the replacement of its key. While one storage node was down,
that name joined again, got `invite --new-key` and redeemed it. The node returned, and `resume` revoked the new key and named the
member (2 of 2 runs). With the node running, `resume` revoked nothing. This is a regression from
[the fix of a join before `resume`](join-before-resume-readmits-a-lost-join.md).

**Cause.** `findLostDecisions` keeps a lost revocation whenever a member first appears during a restore. A node that missed the
directories in between cannot distinguish the key of the join from that of the replacement.

**Fix.** `NeedsRecovery` skips a revocation from before the restore if the baseline records an `invite --new-key` for that member.
The node still reports it, because the node lacks that record.

**Cost.** None.

**Tests.** `TestResumeKeepsAKeyReplacementThatAStorageNodeMissed` and `TestKeyReplacementRepeatsOnlyARevocationFromBeforeTheRestore`.
They replace an expected failure that required the node to drop the revocation.
