# Re-encoding discarded most of its writes on slow links

**Found by** a tester (a model), at 8 Mbit/s.

**Symptom.** A migration that needs 212 MiB sent 629 MiB for 11 of 63 files, and delayed publishes.

**Cause.** Each node rewrote 16 files at once. Their writes shared the link and timed out together, in every round.

**Fix.** A group starts at 1 MiB, or one file. Its size then follows the measured throughput, so that it takes about a
third of the shard timeout. That also commits it before garbage collection aborts its attempts.

**Cost.** More ledger commands for the first groups, and while uploads delay re-encoding. One file's shards must still
arrive within the timeout of an upload's shards.

**Test.** `TestReencodingGroupsAdaptToTheLinkSpeed`, on a simulated link.
