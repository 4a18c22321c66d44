# A restore made a removed storage node a member again if it answered

**Found by** a tester of 0.8.0's development (a model).

**Symptom.** A storage node was removed after the backup, and ran during the restore. It got a vote and new shards, and with a retired
certificate also the new keys.

**Cause.** A new pool removed only the silent nodes. It ignored `replica-voters` in the coordinator's profile, which listed the later voters.

**Fix.** If that record is newer than the adopted log, each archive that it lacks starts to leave, like a silent node. If no other node
answers, the restore refuses.

**Rejected.** The storage addresses in a profile have no position in the log, so an old profile would remove honest nodes.

**Limit.** If the profile predates the removal too, and no archive holds it, the restore has the inputs of one that follows a disaster
just before the removal, which must keep the node. The records of the other coordinators are not read, because those must be stopped.

**Tests.** `TestRestoreRepeatsTheRemovalOfANodeThatAnswers`, `TestRestoreGivesNoPoolToARemovedNodeAlone`.
