# remove-node never returned during a restore

**Found by** the independent check of 0.5.0 (a model), area operator.

**Symptom.** Step 3 of the restore procedure hung without a message.

**Cause.** The command waited for a drain that cannot start before `resume`.

**Fix.** The directory says whether the ledger is being restored. The command then returns once the removal is
committed, and says that the drain follows.

**Cost.** An optional field in the directory.

**Test.** `TestRemoveNodeReturnsDuringARestore`.
