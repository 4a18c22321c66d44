# Beside a full storage disk, the restart of another storage node stopped the exchange

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** Nothing was acknowledged until the full node was killed.

**Cause.** The restarted node needs a barrier, or an epoch change. `Tracker.NeedsEpochChange` took each recovered node that polled
for one that would sync the barrier.

**Fix.** The epoch ends once most voters have had a barrier synced for 3 s, and it is still not acknowledged. That also covers a node
that is far behind. Ignoring the polls with `SyncedIndex` 0 would not, and a new node sends those too while it fetches its snapshot.

**Cost.** The restart stops acknowledgments for 3.6 s, about as beside a dead node.

**Test.** `TestDegradedNodeIsNoWorseThanADeadOne`, cases "full storage node" and "storage node far behind".
