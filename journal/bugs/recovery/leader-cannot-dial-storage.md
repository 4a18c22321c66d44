# A leader that could not dial the storage nodes kept leading

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** It could not seal or read history. After a restart of two storage nodes, nothing was acknowledged until it was killed.

**Cause.** Only the leader sees that the archives need an epoch change, and it waited for its probes without a limit. The handover
tried new connections only to coordinators. One late report from a follower also reset the handover's count of checks.

**Fix.** A leader hands over if, for two checks, half of the storage nodes that keep calling it accept no connection. It selects only
coordinators that have not failed so in 10 minutes, or a fault of all would cause endless transfers. A leader that needs an epoch change
hands over to any voter after 4 s in which most storage nodes poll it and too few answer. A check whose evidence is in a late report
neither counts nor resets the count.

**Failed attempt.** Skipping the reset whenever a report was late let brief faults add up for 5 s after a follower's death.

**A wrong test.** The first version of the test stalled the storage node from its restart on. That often needed an epoch change, whose
4 s rule then transferred the leadership first, and did so every 4 s because every coordinator had the fault. The test now stalls the
node after a command has been acknowledged.

**Cost.** The leader makes up to three more TLS handshakes a second while all nodes answer.

**Tests.** `TestLeaderThatCannotDialTheStorageNodesStepsDown`, `TestLateReportDoesNotResetTheChecks`, and
`TestDegradedNodeIsNoWorseThanADeadOne`, case "leader that dials no storage node".
