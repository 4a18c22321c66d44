# A majority of the archives could lack an acknowledged command

**Found by** a tester (a model), as a lead from the code.

**Symptom.** Right after an acknowledgment, most archives lacked the command, so they could have confirmed a ledger
without it.

**Cause.** An acknowledgment needed one archive and a confirmation any majority, and those need not overlap.

**Fix.** An acknowledgment needs a majority, of both memberships during a migration, or else every archive that still
follows the leader.

**Cost.** More syncs for each command, which were not benchmarked. Commands pause for 3 s when most storage nodes stop.

**Test.** `TestAcknowledgedCommandIsInAMajorityOfTheArchives`.
