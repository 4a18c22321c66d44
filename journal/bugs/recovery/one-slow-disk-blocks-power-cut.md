# With one slow disk, the coordinators outbid each other after a power cut

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** With syncs of 2 s on one storage node, 30 attempts at an epoch change failed in 125 s.

**Cause.** The slow promise took 4 s. A candidate's own timeout grew, but the others yielded to it for only 1.5 to 3 s. A coordinator
that had had a leader until its promise did not yield at all.

**Fix.** One backoff scales every timeout of the change; see [epoch-backoff](../../epoch-backoff.md), which has the cost.

**Test.** `TestDegradedNodeIsNoWorseThanADeadOne`, the slow nodes with "every node restarts".
