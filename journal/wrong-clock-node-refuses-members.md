# One node with a wrong clock fails publishes and pulls

**Found by** an independent tester (a model).

**Symptom.** One storage node of five restarted with a clock two days behind, in a new alliance. 4 of 28 publishes and 8 of 8
pulls failed with `forbidden`, while `alliance status` showed reading and publishing as `ok`. With a follower's clock behind,
three of seven running sites kept calling it after a failover. The clock must be before the start of the member's certificate.

**Cause.** `classifyTransportError` turns one server's TLS alert into a final `forbidden`. `runWithFailover` tries no other
node, and `retryAtLeader` keeps that coordinator as the presumed leader.

**Still open.** The alert could be final only if the member's certificate has expired by its own clock, or every node sends it.

**Test.** `TestCallFailsOverFromANodeWithAWrongClock` is expected to fail.
