# With one broken link, declare-lost removes the running leader

**Found by** an independent tester (a model). Release 0.5.0 has it too.

**Symptom.** One of five coordinators restarted while its link to the leader was down. Its refusals advised `declare-lost` with the
leader's name. That command exited with 0 and removed the leader for good, although the leader answered the operator. The guide
says that it refuses a coordinator that answers.

**Cause.** `sendDeclaration` calls every coordinator at once, and succeeds if any accepts. Each checks only its own poll, and the
declaration then spreads.

**Fix.** Before it sends anything, `refuseAnsweringCoordinators` probes the addresses in the profile, and those of the leader and the
members that the coordinators report. It refuses if one presents a verified certificate of a named coordinator.

**Cost.** The command takes about 4 s longer if the lost host drops packets. A coordinator that completes a handshake but does not
replicate must be stopped first.

**Limit.** The probe misses a coordinator that the operator cannot reach, or whose address neither the profile nor a reachable leader lists.

**Tests.** `TestDeclareLostRefusesALeaderThatAnswersTheOperator`, `TestDeclareLostProbesCoordinatorsThatTheProfileOmits`,
`TestDeclareLostIgnoresACoordinatorOfAnotherAlliance`.
`TestDeclareLostRefusesALeaderThatOnlyItsFollowersReach` shows the limit with scripted coordinators, and is expected to fail.
