# A coordinator with the newest log that could not dial out blocked the epoch change

**Found by** the simulation of degraded nodes, while fixing the hangs of 0.7.0 (a model).

**Symptom.** After a power cut, the others tried to copy its log without end, and `--silent-node-timeout` did not apply.

**Cause.** A probe's answer uses the caller's connection, but a chunk of the log uses the source's. So the node was never silent.

**Fix.** After a failed copy, the source counts as silent until it restarts or its log is no longer newer. It is asked again while the
change waits. It remains a witness of acknowledged entries, and prevents the founding of a new alliance.

**Wrong guess.** Without a power cut, the change was expected to hang too. It won a race against the source's next answer.

**Tests.** `TestSourceThatCannotSendItsLog`, and `TestDegradedNodeIsNoWorseThanADeadOne`, case "leader that dials no node".
