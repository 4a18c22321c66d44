# A recalled batch blocked every migration once most of its nodes were gone

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With four of five hosts destroyed and every batch recalled, `remove-node` never returned.

**Cause.** A loss was confirmed only by answers from a majority of the layout's nodes. Dead and removed nodes give none.

**Fix.** A node that has left the directory counts as a lost shard. If half of a file's nodes are silent and being removed,
its batch is reported as lost. Such files are skipped once at least one batch is in that state, and all those are recalled.

**Rejected.** Counting every silent node that is being removed as lost. A partition during the replacement of all hosts
would then drop models, tiles and pending releases, which no recall protects.

**Cost.** During such a removal, a node reads through its pool log once a second. If the silent nodes hold no batch of the
pool, nothing can be recalled, and they must be started with empty disks.

**Tests.** `TestSilentMajorityIsRemovedOnceAllItsBatchesAreRecalled`, `TestLostFileBlocksNoRemovalAfterMostOfItsNodesHaveLeft`.
