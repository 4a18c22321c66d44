# A restore from one outdated archive kept the pool ID

**Found by** a tester (a model), as a lead from the code.

**Symptom.** `resume` kept the pool ID when the other storage nodes were removed in step 3, or had empty disks.

**Cause.** Neither kind of node counted as a problem while one disk remained.

**Fix.** If silent and empty nodes are most of the restored target nodes, `resume` needs `--allow-new-pool-id`.

**Cost.** The pool ID then changes even if the remaining archive was current.

**Test.** `TestRestoreFromAMinorityOfTheArchivesRequiresANewPoolID`.
