# No node was healthy again after the recall of a lost, degraded batch

**Found by** the independent check of 0.5.0 (a model), in the storage area.

**How it showed.** A batch that was written with two nodes down was lost and recalled. Every node stayed `repairing`, so the
procedures that wait for healthy nodes never ended.

**Cause.** The file still counted as awaiting its re-encoding.

**Fix.** A node leaves a lost file that no read needs out of that count. A node that is added later has no shard of the
file, and so never tried to repair it; it now examines every degraded layout in which it has no slot.

**Test.** `TestNodesAreHealthyAfterTheRecallOfALostDegradedBatch`.
