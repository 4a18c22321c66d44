# Beside a coordinator that was far behind, the restart of another stopped the exchange

**Found by** the simulation of degraded nodes, while fixing the hangs of 0.7.0 (a model).

**Symptom.** No command was committed until the lagging coordinator had caught up, or was killed.

**Cause.** It answered heartbeats, so the leader kept its quorum, and the restarted coordinator's barrier waited for it.

**Fix.** The leader ends the epoch if its commit index has not moved for 3 s, although the voters that are ahead of it and those that
wait for admission are a majority. The rule needs no applied entry, because a new leader can be blocked in the same way.

**Test.** `TestDegradedNodeIsNoWorseThanADeadOne`, case "follower far behind".
