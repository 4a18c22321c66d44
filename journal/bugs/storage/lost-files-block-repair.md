# Lost files stopped the repair of every later file

**Found by** a design review of 0.7.0, and reproduced by a tester of 0.8.0's development (both models). After the loss of
52,500 files, a replaced disk repaired nothing. Four replacements, one at a time, then lost 14 acknowledged batches.

**Cause.** A failed task never left the queue of 50,000, at which the presence check stopped and the scrub's reports were
dropped. Below the limit, each pass retried every lost file first, with several round trips each.

**Fix.** A repair that fails, or waits for uploads, becomes one bit in a set of layout revisions. So does a report that
finds the queue full. The set counts for the backlog, readiness and the saved cursor. A second cursor retries about 1,024
of them in each pass, and twice as many as succeeded in the last. After a failure, one survey for each 256 files sorts
out those that no node can assemble. Up to 25,000 corrupt shards keep their tasks, so that the node still denies them.

Keeping the failed tasks in a second map was rejected: an empty disk behind a partition fails for the whole pool.

**Cost.** 16 MB for 110 million postponed shards, by arithmetic. Behind 52,500 lost files, a repair that failed once waits
for up to 52 passes.

The scrub had the same flaw: each pass began with `listOrphans`, six hours for 110 million shards, so a node that restarted
more often verified nothing. The two now run side by side.

**Tests.** `TestLostFilesThatFillTheQueueBlockNoLaterRepair`, `TestScrubDoesNotWaitForTheSearchForOrphans`, and
`repair/queue_test.go`. The first passed without the fix until the presence check's page shrank with the queue.
