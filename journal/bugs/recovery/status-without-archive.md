# Status was healthy while no storage node had an archive

**Found by** the independent check of 0.5.0 (a model), area operator.

**Symptom.** An operator who paced the deletion of archives with `alliance status` deleted all of them.

**Cause.** A node reported only whether its last attempt had failed.

**Fix.** A node is current only if the file exists and a poll of the last 6 s reached the end of the log of the leader.

**Cost.** A node is reported as repairing while it downloads a snapshot.

**Test.** `TestNodeWithoutAnArchiveIsNotFullyRedundant`.
