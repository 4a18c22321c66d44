# A storage node could take a removed coordinator's name, and was then never heard

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** After a power cut, the exchange waited for that node, although it ran.

**Cause.** The ledger does not record removed coordinators, so it accepted the name. `Candidate.Receive` dropped each report with it.

**Fix.** The leader refuses the name. The candidate drops only a coordinator's report, which repairs an alliance that has such a node.

**Tests.** `TestStorageNodeCannotTakeTheNameOfARemovedCoordinator`, `TestRemovedNameSilencesOnlyACoordinator`.
