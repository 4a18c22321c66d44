# A restore without archives readmitted a removed storage node

**Found by** a tester (a model), as a lead from the code.

**Symptom.** A storage node that was removed after the backup was a target again.

**Cause.** Storage nodes did not report removals among the lost decisions.

**Fix.** They do, and `resume` repeats and prints the removal.

**Cost.** An optional field in `list-lost-decisions`.

**Test.** `TestRestoreWithoutArchivesRepeatsTheRemovalOfAStorageNode`.
