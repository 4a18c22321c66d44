# A removal during a restore dropped a node that held shards

**Found by** an independent tester (a model), as a lead from the code.

**Symptom.** Without archives, a removal finished its migration at once if the recovered layouts had a later epoch than
the backup. `resume` then refused for good, because the name of a holder could not be added again.

**Cause.** The ledger compared the layouts with its storage epoch before `resume` had reconciled the two.

**Fix.** From cluster version 4, a restored ledger finishes no migration before `resume`. A lost removal is repeated
only at that version.

**Cost.** A node that is removed during a restore stays a member until `resume`, even in an empty pool.

**Test.** `TestRemovalDuringARestoreKeepsANodeThatHoldsRecoveredFiles`.
