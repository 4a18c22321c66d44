# One stalled disk left the default view unreadable

**Found by** an independent tester of the core (a model), with `fsfreeze`.

**Symptom.** After a recall, with no site publishing, no node refitted the view, and status listed all as healthy.

**Cause.** Only a shard write revealed a stall. The fit blocked earlier, in its cache, so its node stayed responsible.

**Fix.** Each node syncs one byte every 2 s, and is unwritable while that takes over 5 s. The next node then fits.

**Cost.** One sync every 2 s, also on an idle node.

**Test.** `TestStalledDiskIsReportedWithoutAShardWrite`, where a named pipe blocks the probe.
