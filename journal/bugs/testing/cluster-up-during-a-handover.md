# `cluster up` right after `SIGTERM` leaves the old leader stopped

**Found by** an independent tester of 0.6.0 (a model), in the fix of [cluster-up-after-a-kill](cluster-up-after-a-kill.md).

**Symptom.** Every process got `SIGTERM`, and `cirrus cluster up` ran at once. It exited with 0, and listed the old leader as ready
with its old PID. A second later, that coordinator was stopped, in 10 of 12 rounds. After `SIGKILL`, every process ran.

**Cause.** A leader answers the readiness check while it tries to hand over its leadership. `StartProcesses` takes one such answer
as final, so it does not replace that process.

**Fix.** A coordinator that is shutting down fails the readiness check.

**Test.** `TestClusterUpReplacesALeaderThatIsShuttingDown`.
It waits for one coordinator's exit before `cluster up`, unlike the tester's form, and so omits the moment before a process handles its signal.
