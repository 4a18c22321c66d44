# A sole founder started alone from an earlier copy

**Found by:** an independent tester of the operator's tools (a model).

**Symptom.** An alliance grew from one coordinator to five. Rebuilt from its first profile or an old disk, the founder
led alone, and panicked at the real leader's first heartbeat (`tocommit is out of range`). Before the archives confirmed
a ledger, it also acknowledged a recall.

**Cause.** A sole voter has no peer to poll, so recovery ended after one tick, on a membership that was itself outdated.

**Fix.** A leader's message, a vote request or a poll with a later membership revision proves the rollback. The node
then discards its log and restarts, and copies the whole state; entries alone would not do, because the fork can equal
the group's log in term and index. A sole founder's unused profile also asks the founding storage nodes for an archive
before it founds the alliance. Cost: up to 0.5 s at that first start, and one field in `Poll`. If no founding storage
node and no coordinator answers, an unused profile still cannot tell that the alliance exists, and signs nothing.

**Tests:** `TestSoleFounderDiscardsTheForkOfAnOldDisk`, `TestRebuiltSoleFounderDoesNotFoundTheAllianceAgain`.
