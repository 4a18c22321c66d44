# The status said `ok reading` while the only holder could not open its segments

**Found by** a tester of 0.8.0's fixes (a model).

**Symptom.** One running storage node could not open its segments, and the others had lost their disks. Pulls timed out, and the
status reported no problem.

**Cause.** While every node answered the operator, the status took a count of unavailable files for an outdated one.

**Fix.** Each storage node names the holders that answered heartbeats before and after its check, but did not serve the shards. The status
reports them. A holder that was silent during the check is not named, so its return clears the status at once, as before.

**Cost.** An optional field in `get-storage-status`.

**Test.** `TestStatusNamesTheRunningHolderThatCannotOpenItsSegments`.
