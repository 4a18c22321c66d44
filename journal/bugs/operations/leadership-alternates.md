# Two coordinators that no storage node reaches pass the leadership back and forth

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Of five coordinators, coordinator-4 and coordinator-5 were cut off from the storage nodes while one of them led. They
transferred the leadership to each other over 40 times in 120 s, and no batch was accepted. So did two of three coordinators.
With only the leader cut off, a batch was accepted after 14 s.

**Cause.** Among equally current voters, `TransferLeadership` chooses the lowest Raft ID. `isUnreachableLeader` learns which
coordinators the storage nodes call, but that does not affect the choice.

**Fix.** The leader prefers the voters that the most storage nodes call. One with a wrong clock prefers those that differ from it.
A remaining tie goes to the next Raft ID in cyclic order.

**Tests.** `TestRepeatedLeadershipTransfersLeaveAMinority`, `TestLeadershipGoesToAPreferredVoter`.
