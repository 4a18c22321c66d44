# A leader that only the coordinators reached kept leading

**Found by:** an independent tester of the core (a model).

**Symptom.** The leader's host lost its route to the storage nodes and sites. Publishing stopped for as long as that
lasted.

**Cause.** Leadership depended only on Raft's quorum.

**Fix.** A leader that no majority of the storage nodes has called for 5 s asks the other coordinators who calls them.
If a majority does in three successive seconds, it transfers the leadership. Stopped storage nodes thus cause no
election. A leader that the storage nodes reach and the sites do not still keeps its term.

That alone missed a host which drops packets over 1,400 bytes, because small calls still arrive. So a leader also transfers
its leadership if new connections to all other coordinators time out three times in a row. Cost: one TLS handshake a second
with each of them.

**Tests:** `TestLeaderThatNoStorageNodeReachesStepsDown`, `TestLeaderThatCompletesNoHandshakeStepsDown`.
