# A node behind a slow link repaired no shard

**Found by** an independent tester of the core (a model).

**Symptom.** At 10 Mbit/s, an empty node received 190 MB in 150 s, and stored nothing.

**Cause.** Repair started 16 downloads and hedged each. They shared the link, and all reached the 10 s timeout together.

**Fix.** A background download fails only after 10 s without a byte, and is hedged only if under 16 KiB arrive in 2 s. The
sender's timeout applies to each 256 KiB. Downloads for readers keep their timeout and hedge, because a reader can fail over.

**Cost.** Repair waits 2 s for a node that has just paused, and stays with a slow source.

**Test.** `TestRepairFinishesOnALinkThatIsTooSlowForTheShardTimeout`.
