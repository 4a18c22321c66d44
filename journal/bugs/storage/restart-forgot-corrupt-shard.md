# A restart forgot a corrupt shard, and reported full redundancy

**Found by** an independent tester of the core (a model).

**How it showed.** A node that restarted between finding a corrupt shard and repairing it was healthy until the scrub reached
the shard again, which takes hours on a large disk.

**Cause.** The repair queue is in memory, and the presence check that refills it sees only absent shards.

**Fix.** Each corrupt shard has a marker file in `shards/corrupt` until its repair. Deleting the record would be simpler, but
a read error can pass, and the shard may be one of a file's last.

**Cost.** One synced file for each corrupt shard.

**Test.** `TestRestartedNodeRemembersACorruptShard`.
