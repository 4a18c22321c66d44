# `cluster up` fails right after a kill

**Found by** CI, in which `test_new_leader_shows_no_latency` failed once and left no coordinator running.

**Symptom.** Every coordinator was killed, and `cirrus cluster up` ran at once. With one disk stalled for 0.2 s after the kill, it exited
with 1 in 3 of 3 runs, and left all three coordinators stopped. With a busy disk that did not stall, 165 of 165 runs passed. CI's output
omitted the first error, so only its final state ties it to this cause.

**Cause.** A killed process keeps the lock on its PID file until its disk writes end. `StartProcesses` took it for a running one, and then
took its exit for a failed start. After a failed start, the command stops the processes that it has started.

**Fix.** `StartProcesses` starts a process whose earlier instance exits before it serves. The exit of its own child is still an error.

**Test.** `TestClusterUpReplacesAProcessThatWasStillExiting`.
