# A rotation after a restore locks out honest storage nodes

**Found by** a tester of 0.8.0's fixes (a model).

**Symptom.** Two nodes with the only shards were down during a restore with a new pool ID. After `rotate-keys` and `retire-keys --force` they
could never return, and `abandon-lost-files` gave up their files while they ran.

**Cause.** The [limit on leaving nodes](restore-readmits-stolen-node.md) refused every later generation, not only those that the restore had lost.

**Fix.** A rotation that the operator introduces ends the limits. The ledger cannot tell a stolen node from an honest one that missed a lost
rotation, so that one is still refused, and its error names `rotate-keys` as the remedy. Cluster version 5 records no limit, so it and the raise
infer one from the unsealed events; a raise must not depend on a tile.

**Cost.** A stolen node that is still leaving gets the keys of that rotation, as in any drain. At cluster version 5, the limit also ends once the
event of the lost rotation is sealed. Status and `abandon-lost-files` [took a refused node for one that is down](refused-holder-counts-as-lost.md).

**Tests.** `TestSilentNodeFollowsARotationAfterTheRestore`, `TestGenerationLimitLastsUntilTheOperatorRotates`, `TestRaiseAfterARestoreReadsNoSealedEvent`.
