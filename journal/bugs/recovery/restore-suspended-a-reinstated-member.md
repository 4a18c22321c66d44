# A restore suspended a reinstated member again

**Found by** the independent check of 0.5.0 (a model), area operator.

**Symptom.** A storage node that had missed the reinstatement made `resume` suspend the site, silently.

**Cause.** The node reported a suspension from a directory that was older than the restored ledger.

**Fix.** Each report has the revision of its directory, and the ledger ignores those up to the revision that it was
restored from. `resume` prints each suspension.

**Cost.** A new call of storage nodes, and a new field in their saved directory.

**Test.** `TestOutdatedStorageNodeDoesNotSuspendAReinstatedMember`.
