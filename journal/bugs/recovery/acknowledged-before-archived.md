# A restore lost the last acknowledged commands

**Found by** the review of the documented limits of 0.5.0 (a model).

**Symptom.** After the loss of most coordinator disks, the last 0.1 s of releases, verdicts and signed versions was gone,
or about 3 s if the storage nodes had lost power too.

**Cause.** The archives followed the ledger asynchronously, and synced once a second.

**Fix.** Whatever waits for the agreement of the replicas now also waits until one storage node has synced it. The leader
asks at most two nodes at a time, so the number of syncs does not grow with the nodes. A first version stalled reads after
an empty entry, which woke no poll; that was found by reading the code.

**Not fixed.** The leader stops waiting when no archive has followed it for 3 s of its own running time. Waiting
for good would block the commands that set up an alliance and that replace failed storage nodes. A restore can thus not
know that it has every verdict, and still rejects undecided releases.

**Cost.** One archive sync in each commit. At 600 batches a minute, on a loaded machine, the median time from publish to
readable was 49 and 58 ms before, and 53 and 58 ms after. The ceiling was not measured. Commands stall for 3 s when the
last storage node stops.

**Test.** `TestAcknowledgedCommandIsAlreadyArchived`. `TestRestoreKeepsACommandThatNoStorageNodeSaw` and
`TestRestoreKeepsAnUndecidedRelease` are expected to fail.
