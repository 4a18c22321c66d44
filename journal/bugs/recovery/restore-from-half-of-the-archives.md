# A restore from half of the archives kept the pool ID

**Found by** an independent tester (a model).

**Symptom.** Two of four storage nodes acknowledged a recall, or three of five during a drain, and lost their disks.
`resume` kept the pool ID, and the recall's version was signed again with other entries.

**Cause.** The restore accepted half of the target nodes as evidence. That need not overlap the other half, or a
majority of the earlier membership.

**Fix.** The pool keeps its ID only with a majority of both memberships. `resume` also counts only target nodes toward
the majority that must archive the restored ledger.

**Cost.** A restore that finds one of two, or two of four, storage disks gone needs a new pool ID. The test of a
recovered removal therefore has three nodes instead of two.

**Test.** `TestRestoreFromHalfOfTheArchivesRequiresANewPoolID`,
`TestRestoreFromAMinorityOfTheEarlierMembershipRequiresANewPoolID`.

**Still open.** An added node that never started counts as a lost disk. The restored state looks the same if that node ran and
archived commands, so leaving it out of the count could bring this bug back. `TestAddedNodeThatNeverStartedCostsNoPoolID` is
expected to fail.
